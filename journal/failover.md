# Losing a leader at peak

## The problem

`lost-machines.toml` must delay no settlement by more than 2 s. At `7d02813` a new leader was running within 0.8 s, yet
the drill on an idle 32-core Zen 3 refused 22% of its swaps, and 1% in a run a few commits earlier.

## One failover, part by part

The busiest kernel's leader is paused at 8,334 swaps a second. These are read from the logs and the history of single
runs, on a faster machine that had other work.

| Part | `7d02813` | After |
|---|---|---|
| Until a new leader is elected | 0.64 s | 0.39 s |
| Its boot and replay | 0.10 s | 0.06 s |
| Swaps open at the worst moment | 8,300 | 3,500 |
| From the pause until that backlog has gone | 4.5 s | 1.0 s |
| Retries a second at the worst moment, against 3,200 from holds | 29,000 | 6,300, over half a second |

Peers and clients were back within 0.1 s of the boot, and modules were already compiled. The guess had been cold caches.
The profile of the new leader's first second looked much like any other.

The time went in the drain. The kernel had little to spare before the fault. Every open swap was sent again each 300 ms,
each repeat took a place in a queue of 4,096, and an admitted swap then waited at every one of its hops. The kernel
finished fewer swaps than arrived, so the backlog fed itself. [Scheduling](scheduling.md) has the changes that ended
that: repeats join their original, begun work goes first, and a burst is not taken for overload. Those, and cheaper
cranks, did most of the work. With only the changes below, a run on a busy machine still collapsed.

The longest wait is still about 1.5 s. It belongs to holds. After ten retries their client asks once a second, so it can
learn of an outcome a whole second after the new leader knows it.

At `35938e9` the drill passed five runs of five on the idle Zen 3, with nothing refused and recovery within 0.3 s. Its
bystanders' p99 was 37 to 46 ms against the limit of 50, and `faults.toml --copies 3` had 59 against 60. That is little
slack, and it is the same between faults: on one machine every copy syncs to one disk, which was flushing all the time
when we looked.

## Electing sooner

The backlog grows with the traffic, and so does the evidence: a follower that was getting records in every tick needs
less silence to be sure. It gives up after 6 ticks of 50 ms if traffic was steady, and after 11 otherwise. Shortening the
timeout for all was rejected, since 900 idle copies on one machine would gain nothing and be exposed to every hiccup.

The timeout's 200 ms of jitter was there to avoid split votes. A tie-break does that better: of two copies that both ask
for pre-votes with equal logs, the lower number does not grant the other's. The first version made failover *slower*,
1.0 s in 68 of 100 seeds. The winner had asked too early, been turned down, and then ignored its rival for a whole
timeout. Pre-votes change nothing, so they are now repeated every two ticks.

In simulation, from 10 ms after the fault to the next confirmed record, over 100 seeds each:

| Leader | Median before | Most before | Median | Most |
|---|---|---|---|---|
| Silent, under steady traffic | 638 ms | 1,364 ms | 396 ms | 450 ms |
| Silent, just after founding | 638 ms | 1,364 ms | 550 ms | 692 ms |
| Hangs up | 158 ms | 282 ms | 112 ms | 162 ms |

## Needless elections

One `storm --copies 3 --peers 100` had logged ten elections, and its logs were gone. Four guesses were tried on that
commit, each while 103 kernels started.

| Guess | Elections |
|---|---|
| Want of CPU: 309 processes on four shared cores | 0 |
| 64 spinning processes and four writers filling the disk's queue | 0 |
| The file system frozen for 1.2 s, seven times | 0 |
| A full run on a quiet disk | 0, beside the hub's restart |

The cause was at the other end of the run. The benchmark wiped each peer's copies one after another, leader first. On a
busy disk that took long enough for the other two to elect a successor, rightly. With writers running during the wipe,
3 peers of 24 did so, each just after its leader was killed. The benchmark now kills all three first, and counts
elections.

The search found three real ways to lose a healthy leader, or to fail to elect one.

- The log was written under the copy's lock, and in the frozen file system one line held it for 1.28 s. Another thread
  now writes it.
- Heartbeats queue behind a record, so one that took 0.6 s to cross a slow link would depose its sender. Each part of a
  long message now counts as a heartbeat.
- A voter syncs its vote first. If that outlasted the candidate's timeout, every round failed alike. A candidate now
  waits twice as long each time.

## Refilling a follower

Bystanders' p99 was 6 to 17 times its calm value. Splitting it into spans of 150 ms showed three causes. These runs had
1.5 to 2 million entries, on a machine whose disk others were using.

| When | Bystanders' p99 | Cause |
|---|---|---|
| The first 0.3 s | 90 to 320 ms | The benchmark deleted the old store, on the disk that all three share. It now moves it aside. |
| The transfer, at about 500 MB/s | 9 to 22 ms, with spikes | |
| The same, resting three times as long as each piece took | 7 to 17 ms | It takes three times as long. Resting seven times as long gained nothing more. |
| Catching up on the log, 32 messages at a time | 34 to 65 ms | 8 MiB read under the lock, and synced in one go |
| The same, 2 at a time | 14 to 28 ms | |

A fixed window of two would never catch up across a 40 ms round trip, so it grows while the follower is not gaining.
In two runs on the idle Zen 3, 1.9 GB then took 16 and 18 s, and bystanders' p99 went from 13 ms to 24 and 15.

## What copies cost

**The kernel's thread** used to encode each record twice, encrypt it twice and write two sockets, under a lock that
acknowledgements also needed. A busy kernel now leaves the record in an inbox. The sync thread, which had to be woken
anyway, does the rest, and the clock thread stands in while it is at the disk. That took about 5% off the kernel
thread's samples, in one pair of profiles.

**Followers** passed each batch from the reading thread to the sync thread. They now sync where they read. Three pairs
of runs, in turn, on a busy machine:

| | Two threads | One |
|---|---|---|
| CPU for 8 s of `lost-machines.toml` without faults | 66, 80, 72 s | 69, 66, 63 s |
| A lone swap's median wait | 5.5, 6.0, 5.1 ms | 5.4, 5.1, 4.4 ms |

A disk that suddenly hangs would then silence both followers, so the clock wakes a spare reader. Without it,
`three_disks_that_suddenly_stall_cause_no_election` fails.

**A lazy third copy** lost. A commit needs only two, so
[this patch](alternatives/lazy-third-copy.patch) sends to the second follower only every 5 ms. On the idle Zen 3, three
runs each, CPU fell from 63 to 66 s to 59 to 61 s, and the median wait stayed at 15 to 17 ms. It would give up the
faster of two disks on every commit, and needs a timer and a way to find the nearer follower. It was not tried
with the 36 copies of `faults.toml`, where it might gain more.

**Disk space.** `storm --copies 3` needed 33 MiB for each of 900 idle copies, and 28 of them were spare log segments
left from one burst. An idle small store now gives those back, and the whole run takes 16 GB.

An idle copy still ticks 20 times a second. Ticking less would slow the failover of a kernel with light traffic.

## A fifth of a second

The parts above describe 0.3.0. The targets then became 100 ms for a killed leader and 200 ms for a silent one, as the
longest wait of any swap, with no needless election. **Both are missed as measured**, and no run was on a quiet machine.
On the busy one, the longest wait with no fault at all was 160 to 750 ms, so these figures bound the result and do not find it.

### Noticing

| Design | Silence before standing | Verdict |
|---|---|---|
| 0.3.0: six ticks of 50 ms under traffic | 300 ms | Too slow |
| A 10 ms tick for all | | Not built. Every idle copy would wake five times as often. |
| A busy leader promises a pulse, and only then do copies count in beats of 12.5 ms | 75 ms | Chosen |

Entries count as pulses, so the busiest kernels send few. A lightly busy one pays most: its three copies went from 180 to
210 ms of CPU a second, in one pair of runs. Idle copies wake and send as before, which a test counts. In simulation,
from 10 ms after the fault to the next confirmed record, a silent busy leader now costs 84 ms at the median and 118 at most
(396 and 450 before), and one that hangs up 26 and 74 (112 and 162).

Patience first followed the longest silence that each follower had seen. In `bench failover` a deaf leader then lasted
250 to 300 ms, always because of the follower that had just been healed. Our guess was the silences that it had while
catching up, and an election does need both followers, so patience now follows only what both saw. That left 137 to
162 ms. The rest was the round trip, which is added to patience: its mean included reports that had sat out the copy's
pause. It now uses the least.

### Booting

With noticing cut to 75 ms, replaying the log was the longest part. Milliseconds from the election to a running kernel,
on a machine with a load of 60 to 140 on 32 cores:

| Design | Swaps a second | Each failover |
|---|---|---|
| Replay when elected | 3,000 | 62, 78, 87, 90, 102, 134, 164, 193, 258, 275, 294, 308 |
| Followers replay as entries commit, and begin again at each checkpoint | 3,000 | 1, 1, 1, 1, 2, 2, 3, 6, 8, 50, 156, 270 |
| The same, moving from checkpoint to checkpoint as a kernel does | 4,000 | 1 to 3 fifteen times, and 13 |

The second was caught in the middle of starting again, with an epoch of log behind the new checkpoint. In a profile it
cost each follower 15% of what the leader's kernel thread uses, or about 13% more CPU for the three copies. The third
reads each record only once, and was not profiled. Keeping only one follower ready would halve the cost, but the other
wins whenever its log is longer.

### What was measured

`bench failover --strikes 3 --rate 2000` at ef0a839, on a 32-core machine whose load rose from 160 to 650. With no fault
the median wait was 33 ms, and the longest 161. Every answer was right. There was no needless election in 10 s of calm,
in 10 s with 40 ms between the copies, or among the strikes; the target's 30 minutes were not run.

| The leader | Longest wait in each strike, ms: Rust | Python |
|---|---|---|
| Killed | 102, 122, 144 | 96, 101, 127 |
| Power lost | 210, 277, 356 | 183, 258, 321 |
| Paused | 173, 191, 583 | 161, 174, 411 |
| Deaf | 160, 204, 406 | 146, 147, 308 |
| Disk full | 127, 131, 141 | 108, 110, 138 |
| Disk hung | 210, 210, 324 | 106, 150, 258 |

At the full 8,334 swaps a second that machine often could not carry the load at all, and waits grew to minutes.

### On three machines

Three VMs of 8 cores, 2 ms or more apart, each with one copy of six kernels and a third of the clients. The load was that
of `lost-machines.toml`. All six kernels began with their leaders on one machine, which could not carry 8,334 swaps a
second: it refused 24%.

| Fault | Swaps a second | Result |
|---|---|---|
| Each machine in turn loses power, with its unsynced writes | 1,500 | Every invariant held, and nothing was refused. A second in which six leaders were lost had a p99 of 333 or 365 ms, against 50 to 100. |
| The leaders' machine loses 10% of its packets and adds 30 ms | 1,500 | The median went from 28 to 300 ms. All six handed over after 3.1 to 3.3 s, and it was 29 to 35 ms for the rest of the fault. |
| The file's own faults | 3,500 | Every invariant held. The longest wait was 1.1 s, and bystanders' p99 was 222 ms against the limit of 50. It was 264 before the first fault. |

The first of these also found the fault in [sharing addresses](roster.md#what-went-wrong).
