# Overload that outlives a cut

## The problem

After a cut, a hub ran every stranded reserve and then its release, although the escrows had refunded long ago. Streams
are in order, so new settlements waited behind them, timed out, and joined them. The pile grew with the length of the cut.

## The parts

`alternatives/overload-designs.patch` switches each on and off.

| Part | What it does |
|---|---|
| `withdraw` | A call whose expiry has passed is sent as a stub, and runs no crank |
| `down` | New calls are refused while the link is down and the oldest entry is older than their span |
| `age` | The same with the link up too |
| `quarter` | With the link up, the limit is a quarter of the span. Replaced by `wary`. |
| `wary` | The limit is a quarter only after some entry has waited longer than the span |

`withdraw` makes the pile cheap but leaves it as long as the cut. `down` and `age` bound it at one timeout's traffic, which
is what makes the length of the cut irrelevant. The program uses `withdraw`, `age` and `wary`.

Expiries are kept in the outbox's chunk, beside the entries. A table of their own would have cost a row for each peer in
each record, and a field in the promise a cold read for each entry of a backlog.

## Measuring

`scripts/overload` puts the hub on one core with busy loops, finds its saturation, and runs at 80% of that with 10 s
timeouts. "Calm" is the drill's `calm_after_s`. Giving the hub a low priority beside one loop was tried first; its share then
depended on whatever else landed on that core.

With `withdraw`, `age` and `quarter`, seven or eight runs side by side on 32 cores of an AMD EPYC:

| Case | Saturation, a second | First commit, s | Calm, s | Later seconds not calm |
|---|---|---|---|---|
| 30 s cut, two seeds | 2,534; 2,980 | 0.1; 0.3 | 24; unknown, as it was not calm before | 5; 0 |
| 5 s cut | 2,566 | 0.5 | 21 | 12 |
| 12 s cut | 1,566 | 0.7 | 22 | 0 |
| 62 s cut, and the hub killed 1 s after the heal | 1,564 | 0.3 | 15 | 0 |
| Three copies | 1,804 | 0.2 | 41 | 0 |
| Three copies, and the leader killed 1 s after the heal | 2,565 | 0.6 | 13 | 6 |
| 20 retries, 250 ms apart | 2,776 | 0.6 | 21 | 10 |
| 2 s timeouts | 3,000 | 0.2 | 51 | 0 |
| 20-minute cut, on a busy machine; void | 1,640 | 0.8 | 39 | 20 |

The runs disturbed each other, so the measured saturation varies twofold and the true share is not known exactly. The
last run relapsed 50 s after the heal, as the machine's load average went from 90 to 330. No kernel passed 123 MiB in it.

The 5 s cut had 2,828 operations refused, although a short cut should only delay. That is why `quarter` became `wary`.
After a cut longer than the timeout the two set the same limit.

With `wary`, four runs side by side on the same kind of machine, and the 20-minute cut again on a busy one:

| Case | Saturation, a second | First commit, s | Calm, s | Later seconds not calm |
|---|---|---|---|---|
| 5 s cut | 1,816 | 0.3 | 41 | 0 |
| 30 s cut, and the hub killed 1 s after the heal | 1,998 | 0.2 | 44 | 0 |
| The same with three copies | 2,066 | 0.4 | 35 | 0 |
| 20 retries, 250 ms apart | 1,946 | 0.6 | 46 | 0 |
| 20-minute cut | 1,640, measured earlier | 0.3 | 17 | 2 |

These are slower to be calm than with `quarter`, from single runs at other true shares. The 5 s cut still had 2,227
operations refused, 1.7% of the run's. The likely cause is that the hub shares its time equally, so the busiest member's
queue outlasts the timeout while the others catch up; that was not confirmed. Four more runs of the 5 s cut and the
restart, at load averages of 270 to 650, were void and never calm.

## The parts compared

The first comparison let each design measure its own saturation, and they came out from 800 to 3,000 a second. The
weakest designs happened to get the lowest rates, so it cannot rank them. It does show that at about 1,000 a second a hub
with no part took 13 and 26 s to be calm, and one with `withdraw` alone 4 and 7 s.

The second ran all at 1,310 a second at once, on a machine so busy that no hub could hold that. It is void as a test
of recovery, and shows what each gets done under lasting overload.

| Parts | Settlements committed in the 70 s after the heal |
|---|---|
| none | did not finish; an earlier try needed 85 s to drain, against 9 to 33 s for the others |
| `down` | 16,300 |
| `age` | 27,500 |
| `withdraw` | 27,700 |
| `withdraw`, `age` | 39,200 |
| `withdraw`, `age`, `wary` | 49,100 |

`down` alone stops refusing at the heal, just when the queue is longest. `age` alone lets the queue stand at the timeout,
where most of what is admitted is too late.

## The default limit

`bench backlog --load payments --calls 8000000` took 193 s on a busy machine. The payments were answered after about
135 s, and each left a `Finish` and a `Drop` at the back of the outbox, with new calls behind them. The profile was flat.
The default limit went from 8 million entries to 6 million.
