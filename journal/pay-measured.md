# Payments by name, measured

0.7.0 and `6dca9109` ran in turn, three times, on 32 AMD EPYC cores that ran nothing else. That commit's modules have lots, rounds and shelves, but not the fix of racing references.
**The host was starved, and more so for the later commit:** in each round its cores waited 296, 208 and 63 s for the host's, against 32, 43 and 0.2 s for 0.7.0, whose rounds were a third as long or less.
Every answer of every benchmark was right. The runs are in order, and none is left out.

## On four cores

`taskset -c 8-11 vatkeep-lab bench pay --seconds 6 --lone 100`, with the later client for both, and `bench settle --seconds 6 --overload-s 0 --lone 100`, with each one's own.

| | 0.7.0 | `6dca9109` |
|---|---|---|
| Payments a second | 5,308; 3,687; 6,528 | 25,206; 19,383; 36,787 |
| Payments for a core's second | 1,558; 1,094; 1,878 | 8,341; 6,468; 12,337 |
| Cranks for each | 9.3; 9.5; 9.3 | 0.50; 0.58; 0.42 |
| A lone payment's p50, ms | 10.8; 14.0; 8.2 | 10.8; 13.9; 7.8 |
| Swaps a second | 22,586; 22,684; 34,182 | 60,403; 42,300; 73,969 |
| Swaps for a core's second | 6,932; 6,959; 10,368 | 20,037; 14,391; 24,484 |
| A lone swap's p50, ms | 4.8; 4.5; 3.7 | 4.7; 5.6; 4.0 |

The rate is 4.7 to 5.6 times 0.7.0's, which **misses** twelve. A payment costs 2.0 to 2.4 swaps, which meets 3.5. Twelve times would need a payment to cost about what a swap does.

## `main.toml`

No invariant broke, and nothing was refused. Every run misses the p99 of 15 ms, and **the later commit is worse in each pair**. The host's waits may explain that, but this was not shown.

| | 0.7.0 | `6dca9109` |
|---|---|---|
| p50, ms | 27; 27; 16 | 31; 73; 54 |
| p99 | 49; 46; 23 | 60; 461; 333 |
| p99.9 | 71; 55; 29 | 118; 624; 450 |
| Other misses | | 273 MiB in the first; 10.2 s to set up in the third |

## Twelve banks, and hubs of one core

`bench pay --hubs H --hub-cores 1 --banks 12 --window 4000×H --seconds 6 --accounts 24000`. Each hub's core was 98% busy or more.

| Hubs | Payments a second | Cranks for each |
|---|---|---|
| 1 | 2,268; 1,451; 1,734 | 8.1; 8.7; 9.6 |
| 2 | 3,397; 5,384; 3,401 | 8.8; 7.8; 8.8 |
| 4 | 17,070; 30,164; 9,140 | 4.3; 3.3; 5.7 |
| 1, with [spaced lots](full-hubs.md) | 14,636; 16,946; 17,603 | 1.7; 1.8; 1.8 |

**A full hub collapses.** By the cranks, its idle banks send lots of about one. The likely cycle is that a hub with a queue answers a few at a time, and each answer lets one more order in.
The hub's rounds do not break it, since each list still costs a call and a message. So the ratios between the first three rows say nothing of scaling. Spacing a bank's lots carried 6.5 to 12 times as much, and was not yet in.

## A payroll of 100,000 rows

It took 17.0, 14.6 and 16.1 s, which **misses** 10, at 559, 448 and 525 µs of CPU a row. Bystanders' p99 went from 40, 29 and 31 ms to 62, 57 and 59, which is within twice.

## `national-by-name.toml`: one run, which failed

It carried 30,000 a second for 20 s, with a p99 of about 300 to 490 ms in the three seconds that were kept. In the burst of 60,000 it collapsed, and did not drain. It refused 31.5%, and the p99 was 98 s.
The generator was 110 ms late, so the waits are void.

**The checker reported invariants 1, 2, 5 and 7 as broken:**

| Reported | Count |
|---|---|
| A payment is half applied; was confirmed and is not in the books | 46,568; 103,738 |
| A settlement never finished; a hold remains | 7,559; 5,500 |
| The total of the balances changed | By 14,160 |
| A statement differs from its ledger; a payment is in the wrong number of windows | 57,579; 99,983 |
| A call got the wrong answer, such as `exceeds_payment` for a return's second part | 7 |
| Kernels with open calls | 4 |

The books were read while payments still moved, which may explain most of those. It does not explain that the first hub's kernel had **five trapped calls**, with nothing in flight.
A second run showed that the call which traps is [the hub's, as it closes a window](bugs/window-close-read-too-much.md), and not the escrow's. With that fixed, a third run had no trap, but still did not drain. Its audit was cut short.

### Was any invariant truly broken? None that a smaller collapse shows

The drill read each ledger at its own moment, while its clients still repeated their payments. It now [stops them first](reading-books-at-rest.md).
That run's history is gone, so the collapse was made again on the same kernels and vats, with two hubs, eight banks and six crowded cores.

| Drill | Calls | Refused at least once | The checker reported |
|---|---|---|---|
| As it was | 318,150 | 94% | 1,151 half applied; 156,430 confirmed and missing; a total that changed by 5,634; 36 wrong answers |
| Clients stopped | 121,211 | 52% | Only that 43,849 stopped calls had no outcome |
| The same, on three loopback machines | 121,344 | 80% | Only that 14,730 had none |
| Left to drain, which took 163 s | 121,691 | 84% | Nothing |

**The wrong answers were right.** The checker works out what is left of a payment from the books. Those had been read before a return's first part was paid, so the second seemed to fit.
In each of the 504 cases of `exceeds_payment` in these four runs, the client had been told that the first part was paid, and the two parts came to more than the payment.

Loading a million accounts has no benchmark, and was not timed here.
