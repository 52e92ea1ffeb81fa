# Finishing first, once calls come in batches

## The problem

A kernel that fell behind did not just stay behind. In a short `busiest-member.toml` on a crowded machine, commits fell from 21,000 a second to 1,500, and stayed there. `changing-members.toml` refused 45%
on an idle machine, and none at a twelfth of its rate. On twelve machines, a failover at 24,000 a second left 13,000 in one run, and 3,000 to 5,000 in another.

The first guesses were the hot ledger, the copies' pipeline, and a pair's window over a long commit. But the ledger's thread was a quarter full. Each escrow's kernel was beginning about 7,000 settlements a second, and answering 1,100.

## Causes

The [scheduler](scheduling.md) was meant to finish calls before it began more. It had been written when a message was one leg.

| Cause | Now | By itself, in the simulator unless said |
|---|---|---|
| A step of over 0.3 ms was taken for a hog's, and a queue was long only from 256 entries. So batches went last, and clients never yielded to them. | A crank counts as more calls for the map entries that it writes | On the crowded machine, in overload: about 3,200 commits a second against 1,000, and no timeouts against 41,000. One run each. |
| An outbox of under 256 entries was never shed, though each may have 200 legs | One of over 128 KiB may be, from 32 entries | Measured only with the row above. The last call of an overload waits under 0.4 s. With this alone, it waits 10.4. |
| After a failover or a new key, **every** peer came back with 32 entries or more, and so was catching up, with a fifth of the thread | A peer that is back within 2.5 s, with at most 4,096 entries, is still live | Beside new payments, such a backlog drains in 1.8 s against 4.6 |
| After a longer stall, new calls still had four fifths | A crowd whose calls are stuck yields to any peer, after 4 s or once the door has a queue | A backlog five times as long drains in 7.5 s against 15.0 |

The failover that left 3,000 to 5,000 a second had the first two changes and not the last two. A later run there with all four was calm 5 s after its failover, but refused 7% before any fault. That may be the outboxes' budget, below; it was not confirmed.

**Yielding at once** was the first cure for the third cause. It made a bystander wait 420 ms in `clients_do_not_yield_to_a_peer_that_is_catching_up`, whose limit is 50. The 2.5 s and the 4 s were
chosen so that its cut and its surge, of 3 s each, are treated as before. So the price is that bystanders of a crowd that stays stuck now wait with it.

## Fewer messages

With four kernels, one ledger takes 22,000 legs a second. With twelve it was full at 13,500, beside 5,300 settlements of its own, because each message had only one or two items.

- **The escrow trusts a link for 60 ms,** and not 10. Each time that the trust ran out, several settlements went alone.
- **Wide gaps.** A kernel whose clients have many calls under way keeps its groups 20 µs apart for each, but at most a sixteenth of their mean wait, and 4 ms. `main.toml` is under both thresholds.

These are shortened workloads on 32 AMD EPYC cores, **one run each**. In the first table the host was very short of processors, by a different amount in each run. Its load is `national-peak.toml`, with 4 s at 30,000 a second and 6 s at 60,000.

| Trust, ms | Gap: for each call, share of the wait, most | p99 by second at 30,000, ms | Refused in all | CPU, s |
|---|---|---|---|---|
| 10 | None | Refusals | 21% | 204 |
| 10 | 30 µs, a twelfth, 8 ms | Refusals | 15% | 179 |
| 10 | The same, with rounds of 2 ms | Refusals | 13% | 180 |
| 60 | 30 µs, a twelfth, 8 ms | 98 to 215 | 7.8% | 193 |
| 60 | 60 µs, an eighth, 12 ms, with rounds of 2 ms | 184 to 316 | 4.0% | 154 |

The last row committed 48,000 to 51,000 a second. But with three copies it fell seconds behind before any fault, so a narrower gap was chosen.
The likely cause was found later, by reading. A prompt seal read 64 KiB from all outboxes with a backlog, however long since the last, and an escrow there sends 10 MB a second. It now reads that much for each millisecond. Neither table has that change.
The second table has all the rest, on a quieter host.

| | No wide gaps | **With them** |
|---|---|---|
| 30,000 a second for 11 s: p50 and p99, ms; refused | 46, 1,116; 70 | 46, 244; none |
| `changing-members.toml` in 16 s: bystanders' p99, ms; refused | Infinite; 8,388 | 424, which misses 250; none |
| `busiest-member.toml` at 24,000 throughout, with its site lost: the worst second's p99, and that of the last nine, ms | 1,412; 213 to 380 | 1,334; 211 to 281 |
| Its CPU, s. Neither refused anything. | 127 | 102 |

## What still fails

- **One escrow's kernel.** A settlement takes roughly 75 µs of its thread, and a leg 20. By the code, a gathered try's row is read and written seven times. `national-peak.toml` at 60,000 a second, `bulk.toml`, `look-up-flood.toml` and `far-bursts.toml`
  ask one kernel for 11,000 to 18,000 settlements a second beside a busy ledger. So the third does not fail for its look-ups, as we first thought: half of its payments begin at one kernel.
- **Refusals cost that thread too.** In overload, with each call tried four times, they and the repeats seem to take a fifth to a third of it.
- **`bulk.toml` is also void,** since the drill cannot send 10,000 operations within 5 ms. Giving them [a connection and threads of their own](alternatives/finishing-first/files-apart.patch) did not change that.
- **A saturated hub's own clients wait longest** in `bench hub`. They are one source among 300. [A fifth of the lane](alternatives/finishing-first/clients-share.patch) did not shorten their p99 in three runs on a crowded machine, and the median was longer.
- **`lossy-site.toml`** has waits of just over 1 s in the seconds of a hand-over, which is the drill's pause before it repeats a call. They count if that comes over 5 s after the loss begins. On a crowded machine one of four came after about 11 s.
  The proxy hides resent packets, so only hold-ups show the loss there.
