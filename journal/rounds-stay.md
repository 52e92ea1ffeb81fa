# Rounds stay, and their helpers no longer spin

**The question.** [Rounds](cores.md) double a hub's rate for three times its CPU. They were to be deleted unless some real load gains by half.

`bench typescript` now calls 49 vats of one kernel at once. A *light* call does almost nothing, and a *pricing* call sums an order of 200 lines. These are two runs each on a crowded machine, in thousands of calls a second, and µs of CPU for each.

| | Light | Pricing |
|---|---|---|
| `vat_cores = 1` | 43, 46; 29, 27 | 3.8, 6.4; 316, 185 |
| `vat_cores = 8` | 52, 90; 93, 61 | 17, 37; 387, 210 |

Vats that compute gain four to six times, so rounds stay. They were not compared on settlements with batch rows.

**Spinning.** A busy kernel's helpers stayed awake for 1 ms between rounds, and one burst of 10 ms brought the first. Now each looks for work for 30 µs, and the first comes only when the thread has been 85% full for some tens of milliseconds.
Otherwise a kernel that [rests between groups](spare-wait.md) would call one for each group. In turn, at twice the machine's load:

| `vat_cores = 8` | Light | Pricing |
|---|---|---|
| Spinning | 69, 56; 84, 92 | 28, 21; 292, 369 |
| Not | 64, 55; 45, 52 | 22, 18; 250, 272 |

So a light call takes about half the CPU, and the top rate of heavy ones is a fifth lower. `main.toml` has its figures [with the gaps](spare-wait.md).
