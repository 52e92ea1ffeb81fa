# The busiest bank

## The problem

`national-by-name.toml` refused 12% of its payments in its burst, and [which kernel was full](full-hubs.md#the-national-workload) had not been recorded.

The runs here are of that file cut to 26 s, with 19 s of burst, on 32 AMD EPYC cores that ran nothing else. Each is one run, and every invariant held.
[`tally.patch`](alternatives/tally.patch) was in, which logs each method's cranks and their time.

## Which thread fills

**The guess was the busiest hub's,** since it carries 21,000 payments a second and one hub had been measured at 19,000 to 23,000. Half an hour went on it. It was wrong: that thread stays at 75 to 88%, and its lists grow to fit.
It is the busiest bank's. That bank begins 13,000 payments a second and receives 12,000, and its ledger shares its thread. It took 7,000 to 9,500 of its own, by the count of wrong names.

| Its thread, by `perf`, in thousandths | With the second row below | With the fourth |
|---|---|---|
| The ledger's reserves and commits | 106 | 115 |
| Taking orders, and their trips | 116 | 156 |
| Returns, which are 1% of the calls | 97 | 78 |
| Wrong names and aliases, which are 2% | 48 | Under 4 |
| Others' aliases | 55 | 50 |
| Copying the ledger's lines | 83 | 83 |
| Look-ups | 30 | 46 |
| Rounds: waiting for a helper, and adopting cranks | 172 | 151 |
| The door, the log, and the kernel's part of each crank | 266 | 290 |

## What each step gained

| | Refused | p50, ms | p99, ms |
|---|---|---|---|
| The modules of 53c2ba48 | 15.1% | 205 | 18,533 |
| Cheaper returns and look-ups, no probes, closes on the thread, and a door that shuts | 12.6%; 12.2% | 177; 229 | 12,228; 17,367 |
| Left out: that, with gaps between lists of 30% | 11.7% | 195 | 15,330 |
| Wrong payees refused in their trip, fewer searches, and a pause in each cut | 11.8% | 200 | 12,318 |
| That, with `--vat-cores 1` | **None** | 154 | 864 |

The last run was void, since its generator was 11 ms late. Before its host slowed, each second of the burst had a p99 of 275 to 375 ms, and 530 as a window closed. The limit is 250.

**So rounds cost more than they gave.** The helper took a fifth of a core off the thread, and rounds put about as much on it. The rest is probably cold caches, as vats and their rows move between cores. That was not measured.
Two vats can at best halve a round, and a bank has over twice its ledger's work. Rounds now need the other vats to have two thirds of the busiest one's time, over about 80 ms.

| Option | Why not |
|---|---|
| No rounds with only two busy vats | Two that compute alike do gain. |
| Ask for 40% of a core beside the busiest, in place of 16% | One window of 10 ms often has that, and help then stays until it is under 8%. |
| Try with and without, and keep the faster | Batches grow to fill a thread, so it looks as busy either way. |

None of those was built. The steps within a row were not timed apart, but these counts are each one's own:

| Change | Before | After |
|---|---|---|
| A return goes in a list. Lone settlements a second at the busiest hub: | 162 | 22 |
| Its parts are found by one key, and not a hundred. µs of a crank of a return, with rounds: | 307 | 140 |
| A look-up unpacks only its own order. µs, on a crowded machine: | 238 | 123 |
| A trip asks the ledger about its wrong payees together. Cranks for each: | 6 | Under 1 |
| A close's pages stay on the kernel's thread. The p50 in the second of the second close, ms: | 486 | 235 to 402 |

The pause in each cut showed no gain that stands out. No test shows that a page stays on the thread: in the test kit it did so before too.

## Overload

On a starved machine, look-ups of unanswered payments took up to two thirds of the time of a bank's cranks. Each one that its ledger had yet to see also sent the hub a probe, which ends a round and makes the hub read three times. So the fuller the hub, the more it was asked.
While a payment's trip lasts, a probe's answer can free nothing, and none is sent now.

A bank's own refusal costs 20 µs, and the port's 0.6. So a vat that turns items back now gets no more of its clients' calls for 200 µs for each. It refuses at most 5,000 a second, and the rest queue at the door, whose rule sheds them.
That needed no new import: the verdict was there for backpressure, and older kernels take it for a plain refusal. Moving the bank's whole rule into the kernel would leave one rule in place of two. It was not built, since it would judge every vat's calls, long holds included.

Clients that repeat for ever keep their excess, so an overload ends only once that is paid: about 5 s after a burst of 19 s here.

## A kernel with one core (W32)

Nothing was changed. One run of `bench overload --clients streams --links near --times 5`, on a crowded machine, gave 0.76, and 0.83 without its first 2 s. Its profile, against that at saturation:

| Share of the core that is lost | |
|---|---|
| Reading and refusing some 17 lines for each payment, half of it in Linux | 9% |
| Checkpoints, of which the short spans that time saturation have fewer | 4.5% |
| The first 1.6 s, in which the overload is taken for a burst. The rate is then about half. | 6% more |

Serving the calls that have been parsed by then, in place of shedding them, might give 0.8. The first row alone leaves no room for 0.9.

## What stands in the way

The busiest bank's thread is at 99% with no rounds, so it queues. The ledger has a fifth of it. Returns still take 0.6 ms each, and make the bank read its ledger 75 times a second in place of 20.
