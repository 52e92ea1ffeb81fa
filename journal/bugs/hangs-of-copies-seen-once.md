# Three hangs of copies that had been seen once

## A wiped copy never caught up (seed 303734): explained
The seed still shows it at commit 7f70f95. The leader sent five checkpoints in a row, each of which took 0.7 to 1.9 s, and had by
then dropped the entries after it. With the simulator's 32 KiB of kept log raised to the default of 1 GiB, the same seed needs one
checkpoint, and the copy rejoins 18 ms after it. On today's code the seed passes, though it no longer runs the same way.

So a refill is repeated if more is logged during it than the leader [keeps](../../docs/reference/copies.md#rejoining): 1 GiB or the checkpoint's size,
if the disk has room. That was not tried on real processes.

## A struck leader was not replaced in 20 s: not seen again
`vatkeep-lab bench failover --each --keep DIR` struck 61 times on a busy machine: five of each kind at 500 swaps a second, and full disks 6 times
at 20 and 25 times at 1,500. Another copy took over each time.

In the last run a leader took up to about 2.5 s to meet its full disk, since it serves on from space that it holds. Another led within 50 ms
of that. This fits the guess in [patience.md](../patience.md), and that no call had waited longer than usual, but does not prove it.

## A cut copy was 25 s late to rejoin: not seen again
With its packets dropped, a copy rejoined 0.7 s after the cut healed, on 0.4.0 too.
