# Loops end by what they cost

**Problem.** Twenty-three cases stopped a bank, a hub or an escrow, or refunded funded payments. Vats bounded their loops by rows, and the kernel bounds a crank by bytes, fuel and memory. Once tries shared rows, one look-up could read 100 KiB, and no caller had changed. Each earlier cure had made one page smaller, which moved the fault to another size.

| Option | |
|---|---|
| Raise `crank_bytes` | It moves the fault, and lengthens every other vat's wait |
| Count bytes in the SDK | It needs no new import. But a module sees neither its fuel nor its kernel's settings, and two of the cases run out of fuel. |
| Charge a row once in each crank | The copy and the decoding remain, so fuel runs out instead |
| **Ask the host** | One import, `percent_spent`. The kernel knows the bytes, and the sandbox adds fuel and memory. |

`is_spent()` is true from a quarter on. The rest is for the last item, and for storing and sending what the slice has gathered.

- **Fuel is earned by reading,** so used fuel over given fuel would end a plain scan after 170 KB. A crank is instead spent by what it has burnt beyond its earnings, or by its share of the most that it can ever earn.
- **A trial** on the kernel's thread has less fuel, and is run again aside if that is too little. Slices go by the full amount, so they are as long wherever they run.
- **Aside,** each question to the kernel is a trip between threads. The answer therefore rides on the last question, and lags by the 64 KiB that a walk reads ahead.

`Map::shared` keeps a decoded row for the rest of its crank. Making every `get` do that would have copied or counted references for the many small rows that are read once.

`World::with_small_limits` has a hundredth of the bytes, fuel and rows in a page, and 32 awaits, and fails on any trap. So a test of a second meets what took a national load.

Batches and messages keep their real size under those limits. Wider seeds of `no_mix_of_scattered_work_traps` thus found that [a message's texts were not counted](bugs/messages-counted-legs-and-not-texts.md), and [a `prune` that never ended](bugs/prune-chased-its-own-respites.md).

At first `is_spent()` could turn false again, since reading earns fuel, and a loop could then take an early end for the last. A reader saw that. It now stays true.

**Cost.** A module that asks needs a kernel of 0.8, so kernels are upgraded before their vats, as ever.

## At five times the size

These ran on real processes, on three or four cores of a machine that was busy with other work. So the times are rough. None trapped.

| Case | Size | Time | Larger | Time |
|---|---|---|---|---|
| limits/01 | 100 settlements over 1,000 ledgers | 252 s | 500 | 661 s |
| limits/02 | 80,000 that wait for a ledger | 409 calls of `prune` | 400,000 | about 2,100 |
| limits/07 | 500,000 payments | 55 s | 2.5 million | 176 s |
| banks/04 | 406,000 paid, and 10,000 open at the backup | 7 s to recover | 1.4 million, and 50,000 | 11 s |
| banks/08 | 270,000 on hold | 14 s | 450,000 | 27 s to put on hold |

banks/08 did not get 1.35 million on hold: an outbox admits about 500,000. limits/02 needed several streams, since one took only about 220,000 open calls.
limits/01 is slow for its width. Each ledger's report reads and writes each whole try, so its time grows with the square of the ledgers.

### The rest, on 64764a90

Each ran once at each size, on 32 cores at a load of 60 to 250. So the table gives the kernels' CPU time, with set-up. Every run in it was right.

| Case | Size | CPU | Larger | CPU |
|---|---|---|---|---|
| money/01 | 2,500 settlements | 1 s | 12,500 | 2 s |
| money/11 | 5,000 payments | 5 s | 25,000, with long answers five times as often | 21 s |
| limits/02 | 80,000 that wait for a ledger | 21 s | 240,000 | 75 s |
| limits/03 | 20,000 payments of a hot account | 3 s | 100,000 | 15 s |
| limits/04 | 2 million accounts | 20 s | 10 million | 103 s |
| limits/06 | 120,000 holds | 9 s | 551,646, all that were admitted | 70 s, with 2.6 million refusals |
| banks/04 | 473,000 paid, and 10,000 open | 46 s | 924,000, and 20,000 | 91 s |
| banks/06 | 240 windows | 153 s | 720 | 489 s |
| banks/08 | 90,000 on hold, a third of its usual size | 6 s | 450,000 | 25 s |
| banks/12, reports/07 | 1,000 and 800 aliases | 2 s, 1 s | Five such calls, since one takes at most 1,000 | 2 s, 2 s |
| banks/13 | 20,000 open; slowest close 3.0 s | 65 s | Up to 100,000; 8.1 s. Both had 3 million payments. | 108 s |
| reports/05 | 1,500 rows | 5 s | 7,500 | 17 s |

Four did not reach five times. banks/04 and limits/07 outgrew the disk that they were allowed, and banks/06 had not closed 1,200 windows in 20 minutes.
limits/02 filled its outbox to the absent ledger at about 320,000, and its client then repeats for ever. The copy of banks/04 compares the ledger with itself before the restore, since a crowded bank refuses some of its payments.

**Width is still quadratic (W68).** In the test kit, an escrow's recovery takes 0.5 million fuel for each leg of a settlement over 40 ledgers, and 2.2 million over 200. Each ledger's report, judging and drain all read the whole try.
A cure would keep confirmations in small rows until the last has come, and note one ledger that each try still waits for. That changes how every try is judged, for a wait that the limit of 1,000 legs bounds, so it was not built.

Seeds 14 to 399 of `no_mix_of_scattered_work_traps` ran with no trap, and each prune ended.
