# Why `main.toml` waits longer than 0.7.0 did

**Problem.** On [a starved host](pay-measured.md) its p99 was up to 14 times 0.7.0's. On an idle one, in three pairs, it was 34, 34 and 29 ms against 32, 27 and 51, for a sixth less CPU. With three copies it was 31, 35 and 33 against 29, 28 and 30.

**Method.** Every kernel changed variant each 3 s of one long run, on 32 idle cores. That was done three times, with two slots of each variant in each. `alternatives/second-sync/` has the script, and the switches for b07b7063.
The order was fixed, so the first variant also had the start of the load. A slot's p99 is that of its worse second.

| One copy | Switch | p50 of each run, ms | p99 of each slot, ms | CPU, % of a core |
|---|---|---|---|---|
| As shipped | | 18.7, 21.9, 19.0 | 29, 29, 36, 253, 31, 32 | 850, 804, 862 |
| No [second sync](bugs/last-write-vanished-with-its-echo.md), as in 0.7.0 | `a` | 13.9, 14.5, 12.6 | 24, 32, 31, 23, 69, 19 | 847, 848, 793 |
| It is made, but not awaited | `o` | 14.6, 16.1, 14.8 | 28, 25, 31, 25, 29, 24 | 921, 930, 954 |
| It overlaps the next group's first, at busy kernels | `c` | 17.8, 20.3, 17.4 | 29, 27, 48, 29, 37, 24 | 808, 892, 897 |
| At all kernels | `p` | 18.5, 20.6, 18.5 | 31, 28, 39, 31, 32, 24 | 991, 1,016, 1,016 |
| No echo | `b` | 17.2, 18.1, 16.8 | 28, 63, 34, 39, 29, 37 | 816, 849, 842 |
| A helper stays awake, as in 0.7.0 | `de` | 18.5, 18.4, 17.8 | 38, 24, 33, 29, 29, 24 | 993, 966, 1,032 |
| That, and no second sync | `ade` | 12.0, 12.0, 11.6 | 24, 21, 30, 20, 22, 20 | 1,009, 1,002, 1,150 |
| No helpers | `f` | 19.8, 20.1, 19.7 | 245, 74, 118, 220, 244, 140 | 753, 747, 748 |
| No wide gaps | `g` | 17.0, 17.9, 17.5 | 27, 23, 24, 27, 26, 23 | 816, 892, 860 |
| Gaps of 0.5 ms | `h` | 17.4, 18.5, 18.7 | 27, 26, 31, 26, 28, 25 | 832, 862, 880 |
| Gaps of 1.5 ms | `i` | 17.0, 19.2, 18.1 | 27, 26, 32, 41, 27, 25 | 777, 784, 863 |
| Short work is not finished before a seal | `j` | 17.7, 20.3, 18.7 | 26, 28, 34, 34, 32, 25 | 881, 920, 913 |
| No last look at the sockets | `l` | 16.2, 19.0, 18.5 | 26, 24, 33, 36, 26, 26 | 801, 825, 877 |
| A batch waits for a busy log | `n` | 17.1, 17.9, 18.0 | 26, 26, 29, 26, 119, 25 | 786, 793, 786 |
| Syncs and sockets apart from 45% | `m` | 19.8, 19.2, 17.9 | 28, 29, 30, 27, 27, 24 | 870, 863, 908 |
| Slices of 0.4 ms | `s` | 18.5, 17.5, 16.4 | 28, 30, 31, 26, 26, 21 | 845, 818, 849 |

**The second sync is a third of the median,** since a settlement waits for it five times. No other switch is clearly outside the noise, but for doing without helpers. Even without that sync the p99 is about 22 ms, so 15 needs cheaper cranks at the busiest kernel.
Three copies have no second sync, so what they lost lies elsewhere.

**Wrong guesses.** That the rule which spaces groups by load was the cause, and that the helper which no longer spins was.

## Keeping the second sync's promise for less

| Option | Result |
|---|---|
| Only clients wait for it, since a member that has had the group would fence the store | It would win up to 4.5 ms. But a store that lost one sync would then open, and serve while that member is away. That widens [N2](../docs/known-issues.md#limits-that-have-no-cure), so it is not shipped. |
| An echo in `state` in place of the count, so that both files are written at once | In `probe.c`, with twelve writers on a crowded machine, a group took 469 µs against 504, where one sync takes 303. That is not worth a new format. |
| That, with no echo in the log | 398 µs. Two damaged places could then hide a loss, where it now takes three. |

## Wide gaps among near peers

A second trial had the likelier switches. Its two runs with one copy had a starved host, and its one with three a quiet host.

| | One copy: p50 of each run, ms | Three copies: p50 | Their p99 of each slot | Their CPU, % |
|---|---|---|---|---|
| As shipped | 29.5, 25.6 | 25.2 | 51, 42, 37 | 1,256 |
| `g` | 30.6, 24.3 | 22.1 | 42, 39, 41 | 1,208 |
| `s` | 32.1, 27.0 | 24.7 | 44, 38, 38 | 1,180 |
| `gs` | 28.3, 24.4 | 22.5 | 37, 36, 35 | 1,200 |
| `gsnl` | 26.3, 24.7 | 21.9 | 40, 32, 33 | 1,220 |

So wide gaps are most of what the four gain. By their numbers, the one rule that can open them here is 0.7.0's own: a sixteenth of the calls' wait, once that is over 24 ms and 75 calls are under way. The gaps then lengthen the wait that they follow.
Wide gaps pay on far links and at saturation, so they stay. But where peers are under 1 ms away, that rule now takes 300 calls, and is as before from 800. **That narrower change was not timed itself.**

`s`, `n` and `l` are not shipped. Their gain is within the noise, and they would change every other workload.
