# Calm copies, and a follower in reserve

**Problem.** With three copies, over half of a small member's cost was its copies' talk. Each record cost four packets and three syncs. Beside those went heartbeats, pulses and reports, and every copy's clock woke at least 20 times a second.

## The floor

A record needs two syncs, and one packet each way to one follower. It needs a third packet [for safety](#why-the-reserve-is-still-sent-each-record). The rest is set by the promised failovers:

| Traffic | Promise | So at the least |
|---|---|---|
| A record in each 50 ms, for 0.2 s | 75 ms | No gap over 25 ms to either follower, and an answer from one |
| Less | 0.6 s, and a stall of 0.45 s is sat out | No gap over 100 ms to one follower, since an election takes both. The other needs 250 ms. |
| None for 2 s | 0.6 s, and 0.3 s | 250 ms to both: 12 packets a second, and 4 wake-ups of a clock |

## The design

There are two modes, so that a fault soon meets the protocol that all the fault tests were written for. [`calm.rs`](../crates/copies/src/running/calm.rs) lists the doubts that end the cheap one.

- The later follower is a [reserve](../crates/copies/src/running/reserve.rs). A flag on each message says that its sync and its answer may wait. A timer calls it up once a commit has taken three times as long as usual. An earlier release ignores the flag.
- Heartbeats and pulses only fill gaps. Reports go in the packet of another message, and between followers every 0.75 s.
- Followers sleep through their ticks, and make them up at the next message.
- Traffic was steady if more ticks brought records than did not, which was so about half of the time at 10 settlements a second. It now takes four in a row, as the manual always said. So such a member more often has the slower failover.
- If any link holds up messages or loses them, all report at each tick again, since that is how a bad site is found.

[`count.rs`](alternatives/calm-copies/count.rs) counts in the copies' world, for settlements of three records that begin at random. Each cell is for one kernel and one second: packets, syncs, and wake-ups of clocks.

| Settlements a second | Before (53c2ba48) | Calm, with a reserve (5f00268a) | And pulses only in gaps | And the reserve's records in bunches: not shipped |
|---|---|---|---|---|
| 0 | 21, 0, 4 | 17, 0, 4 | 17, 0, 4 | 17, 0, 4 |
| 1 | 58, 9, 53 | 36, 7, 15 | 36, 7, 15 | 33, 7, 15 |
| 3 | 86, 25, 60 | 50, 18, 19 | 52, 19, 19 | 45, 19, 19 |
| 10 | 253, 91, 76 | 127, 61, 36 | 128, 62, 31 | 106, 61, 32 |
| 30 | 497, 249, 98 | 336, 174, 96 | 327, 172, 50 | 266, 171, 63 |
| 80 | 796, 544, 112 | 590, 425, 111 | 615, 424, 52 | 503, 427, 71 |

On real processes, a third of `small-members.toml` ran before and after the second column alone, at once, on a machine with three to twenty times more work than cores. So the waits say nothing, and the third pair did not have the same load beside it.

| Each second | Before | After |
|---|---|---|
| TCP segments, with the proxy's | 27,000, 32,200, 23,700 | 21,700, 20,300, 23,700 |
| Wake-ups | 31,000, 31,600, 26,700 | 24,000, 21,200, 25,000 |
| CPU, s | 2.67, 3.09, 2.32 | 2.32, 2.29, 2.30 |

**What it costs.** A commit waits for one particular follower, and not for the quicker of two. If that one is late, the commit takes about four times as long as usual. That was not timed on a quiet machine.

## Why the reserve is still sent each record

Let the leader die, and let the follower that confirmed its last record be resumed from a snapshot. The other two must serve, unless the third knows better. It does if either holds:

1. It has been sent every confirmed record. Memory will do, since a copy that restarts waits for both others.
2. It has a stamp that the resumed copy gave after its snapshot.

[The earlier trial](light-members.md) most likely lost its record by dropping the followers' reports to each other, which gave the second. Each message now passes on the stamps of the link that its receiver is not on. So the third need only have heard from *either* copy since the snapshot, which narrows N3. That [takes a moment](bugs/reserve-hid-its-progress.md).

[Bunches](alternatives/calm-copies/bunches.patch) would save up to a fifth of the packets. But neither condition holds between two of them, and `however_recent_its_snapshot_…` then loses a record with no link cut. Only a leader with three rounds to a beat saves them up, as it did before.
That test also found [an older loss](bugs/resumed-leader-lent-its-own-branch.md).

## Wrong guesses

- That the reserve's answers could simply be late. It then counted as a laggard, its wait as a hung disk, and its window filled before the other's, which made a deaf leader's successor 6 ms slower.
- That stale round trips between the followers did no harm. When all links became longer, the leader saw that first, and handed over. A leader that finds a reason to do so now has all links measured.
- That a pulse need only fill gaps. Heartbeats for reads then filled them all, and followers never heard that the promise had ended. They now report what they expect.
- That a follower need not wake at each beat to measure its jitter. Fewer samples miss stalls. In 500 seeds of the test of copies that are short of CPU, the lead moved in 2 or 3 if it never stops, 7 if it stops at a jitter of 25 ms, and 12 if it also dozes until its patience is nearly out. It stops at 35 ms, past which nothing more is excused: 4.

## What stands in the way

An idle copy's messages and clock take about 0.7 of the CPU that they did, with the new threads, and 8.6 wake-ups a second in place of 17. **With the TLS dials that had already gone, that is about 0.4 of 3ff6ef27's, and the aim was a quarter.** The floor above has 12 of its 17 packets.
Under steady traffic, followers whose jitter is between 12 and 35 ms still wake 80 times a second.
At 3 settlements a second, half of the packets are still heartbeats and their answers.

| Not built | It would save | Why not |
|---|---|---|
| A heartbeat only every 250 ms at any light load | About 15 of 70 wake-ups a second, at 3 settlements | A stall of 0.3 s would cost the lead, where it now takes 0.45 |
| Heartbeats to each follower in turn | About 5 of those | The reserve would sync more often |
| No heartbeats for the reserve, which votes on the other's word | 4 of 17 packets when idle | If only the other's link is cut, the leader has 50 ms to tell it so |
| The reserve leaves records in its socket, unread | A wake-up for each record | It would have to read them before any vote, and a call would have to wake it |
| Both followers sync, and the leader does not | Nothing | It has four packets for three, and a commit waits for the farther one |

## Whether the reserve holds commits up

By reading, and not measured: a slow or starved first follower costs a commit at most three usual waits, and the reserve then takes its place.
A slow disk at the leader is different. Each call on the reserve lengthens the usual wait, until commits wait for that disk though both followers are quicker. That ends once it is slow enough to [lose the lead](shown-to-be-quicker.md).
