# Leaders that are sick, not dead

## The problem

Raft judges a leader by its heartbeats, which have a thread of their own. So a leader kept the lead with a full disk,
with its kernel blocked in a read, while deaf, and behind a lossy link. Every cure risks the opposite fault: three
copies that are equally ill passing the lead round, each time with a cold cache. The rule throughout is that a leader is
compared with the others, and never judged alone.

## A read that hangs

A quiet leader that blocks in a read writes nothing, so the old rule (no sync for 2 s while the others sync) never had a
sync to look at. A plain timeout on the kernel's thread would have to be seconds long, to spare a large boot or a shared
disk's stall. Instead a kernel that has not turned its loop for 25 ms makes the leader propose an empty entry. If both
followers sync it and the leader does not, its disk is the cause, and 50 ms is enough to say so. If all three stall,
nothing happens. If all three sync and the kernel stays stuck, the long timeout applies, and doubles past each step that
turns out to end.

The loop's mailbox already knew whether the loop was asleep and when it last took mail, so the watchdog costs the
kernel one increment a turn. It also sees a block outside any step, in a client's connection. When cold reads moved to
other threads, the kernel no longer stopped and this row's test failed again, so the oldest such read is watched as well.

A hung copy then hung a second time, under its lock, as it saved its successor's term, and could no longer say what was
wrong. It now steps down in its old term and ignores later ones. The kernel's thread no longer waits for that lock.

## A leader that cannot hear

| Option | Fault |
|---|---|
| It resigns after a short silence | Two followers that stall together depose a healthy leader. |
| Followers time an echo of their own messages | A long queue on the leader's link looks the same. |
| It says how long it has heard no one, and a follower believes that only if it has been answering as long | Chosen. |

Without the second half of that, `followers_that_stall_together_do_not_blame_the_leader` fails.

## A leader that is slow

Timing the leader's commits says that they are slow, but not that another copy's would be quicker. The reports that
copies already exchange now carry clocks, which gives each the round trip to both others for no new message. The measure
is a mean of 16 without the worst two: a median misses a link that stalls a fifth of the time, and a plain mean hands
over after one pause. An idle leader, which samples twice a second, still handed over after a few short cuts, so no sample
now counts for more than 40 ms above the median.

A delay that comes of leading, such as a saturated link, makes every leader look worst. With 50 ms added to whichever
copy led, the lead went round for ever in simulation. A copy that has handed over now goes on reporting its old delay,
unless it is still slow ten seconds later, which shows that the trouble was its own.

## The log

Every `tracing` call wrote to standard error on the caller's thread, some under the alarms' lock. One thread now does,
behind a bounded queue. The relatives that we found were the panic message, which would have blocked the abort, and the
status, hand-over and append calls that took the copy's lock from the kernel's thread.

The comparison of slow leaders has since become part of one rule for all hand-overs: see [half failures](half-failures.md).
