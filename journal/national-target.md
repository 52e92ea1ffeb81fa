# The national target on many machines

## Does the busiest member hold 24,000 legs a second through the loss of a site?

`busiest-member.toml` passed on one machine at `510e109`, but there twelve logs share a disk, a proxy makes the distances, the power is lost by a wrapper, and the load has
fallen to 12,000 by then. `cluster-busiest.toml` keeps 24,000 throughout. It needs twelve machines of 8 cores, one for each copy.

**No run met the target.** Every invariant held in all six, each of 1,920,539 operations, and nothing was left in doubt. The busiest ledger's thread was 36 to 47% busy.
The limit is the kernels whose escrows begin the settlements: at 8,000 a second their threads are 75 to 90% busy, which leaves too little to clear a failover's backlog.

The machines were VMs of two kinds of AMD EPYC, in sites 4, 30 and 30 ms apart. Their traffic passes through tunnels that take about half a core. The leaders' site was
cut off and then lost power, at 34 s (58 in the first run), and stayed away until the load had ended. Each row is one run. A void one's generator was 8 to 12 ms late at p99.

| Commit | Machines | Three sites: p50 and p99, ms; share failed | Commits a second after the loss, of 22,000 | Refused in all |
|---|---|---|---|---|
| `c1e5b28` | 12 | 64, 154; none | 13,000, for good | 0.1% in the 22 s that were left |
| `105f406` | 12 others; void | 86, 266; none | Mostly 3,000 to 5,000, for good | 29% |
| `5ed9c49` | 15, three of them for clients | 172, infinite; 7.1% | All within 2 s. The worst second's p99 was 1.9 s, and 6 s later it was 244 ms. Refusals came back 34 s later, for 4 s. | 2.8% |
| `510e109` | 15 slower ones; void | 145, 3,179; 0.6% | About 4,000, for good | 31% |
| `5ed9c49` | The same; void | 287, 3,333; 0.6% | About 11,000, for good | 22% |
| `7372e96`, with six escrows in place of three | The same and nine more; void | 177, infinite; 1.8% | All within 2 s. The p99 was 1.7 s over the next 17 s, and 2.3 s later on. | 0.7%, nearly all at two kernels' clients |

**What the runs found.** After a failover every peer counted as catching up, so its answers got a fifth of the thread and new calls got the rest. Settlements were
begun faster than they could end. One machine never showed this, because the file's load had halved before the fault. [The cure](finishing-first.md) is in `5ed9c49`, and the
two runs on the same machines show its gain, together with the other changes between those commits.

**What is not explained.** The later runs refused work before any fault. `510e109` did too on the same machines, so slow machines are one cause. But `5ed9c49` had twice its median there,
and we did not find why. It may be a cost of the later changes. `7372e96` has a cure for an outbox that could not catch up, and still refused some.
`busiest-member.toml` also refused 6.7% in one run of `8921734`, on a host that was short of processors. On another, idle machine it passed, with a p99 of 58 ms.

**Wrong guesses.** We expected the hot ledger to be the limit, and then the drill's proxy. In the first two runs the clients shared machines with the new leaders, at a higher priority;
giving them their own did not stop the collapse.

## Does the whole target hold?

This was not run. The answer to the first question is no, and `national-peak.toml` fails on one machine for the same reason, so 90 machines could only fail too.
`cluster-national.toml` is the workload. It has been parsed and set up at a small size, and never run. So 1,000 members with three copies are untried on many machines in this version.

What comes first is a cheaper start of a settlement on the kernel's thread, or clients' calls on [threads of their own](cores.md).
