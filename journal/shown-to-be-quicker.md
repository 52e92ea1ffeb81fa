# The lead moves only to a copy that has shown that it is quicker

## The problem

Four faults had one shape. The leader was set beside a rival's figure that was not of the same work, or not of the same time.

| Fault | The figure |
|---|---|
| [All disks stall, and the lead moves](bugs/leader-gave-way-to-a-disk-as-slow.md) | One sync of the rival's, from before its own stall |
| [A light kernel keeps a slow leader, or passes over a preferred copy](bugs/lead-went-by-old-figures.md) | The last 16 samples, of any age |
| A slow leader was kept for 30 s after any slow moment at its rivals | Their worst, without how long that had lasted |
| Machines that pause in turn for over 0.55 s moved the lead each time | None: the rival's own pauses did not count |

## The rule

A leader goes only if it is far worse than a rival, on the same entries, now, and for longer than that rival has lately been as bad.

- **A hang** is the leader's wait less the longest that the follower took for any entry meanwhile. It counts once the follower has synced an entry after that.
- **Slowness** starts a trial, which keeps every figure fresh. It must last 1.5 s and twice the rival's longest such spell, and still hold in two of the last three samples.
- **A silence** is waited out for twice the followers' own stalls less 0.3 s, if that is over 0.55 s, and for 2 s at most.

## Options

| Option | Why not |
|---|---|
| Ask only that the heir has synced something proposed late in the leader's wait | If the followers' disks go on 20 ms sooner after a stall of 5 s, they have. |
| Give the followers an entry at every beat of the leader's wait | Each gives the leader another sync to wait for, so an idle kernel on slow disks would never rest. Four entries on the way to a verdict are enough. |
| Forget samples after a few seconds | The reserve has fewer, so after a pause it would seem to have no cost at all. An idle kernel would still judge by a spell that had ended. |
| Let a trial's entries count as traffic | The leader would promise pulses, and be given up after 75 ms of silence, just when its machine is slow. |
| Count a rival's slow seconds, and not its longest spell | Machines that are slow a quarter of the time would keep a leader that is slow for good for the whole 30 s. |
| Lengthen the lease if any one follower has stalled | The other would do better than the leader, and one paused copy would slow the next real failover. |
| Lengthen it only after a replaced leader has proved well | One cut that heals would then also slow the failover from a hung disk, which shares that patience. |

## Wrong guesses

- That the last two samples would do to start a trial. One quick sync of a slow disk then ended it, and one seed in 80 took over 4.5 s. It is now two of three, and lasts 0.5 s longer.
- That a rival's usual figure would do to set beside the leader's latest. When all three became slow, one sample's head start moved the lead in one seed of 80. A rival now gives the worse of the two.
- That a copy knows its stall by how late it wakes. One that sleeps through ticks saw 300 ms of a pause of 600, and the lead moved 18 times in 30 pauses. It now counts from its last step.

## What it costs

Where both followers have stalled for over 0.4 s, a leader that loses power is replaced after up to 2 s, and not 0.55. That fades in a minute or two. A crash still closes connections, and costs no wait.

Pauses of over 2 s still move the lead, and so does the first round of shorter ones (W37).
