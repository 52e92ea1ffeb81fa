# Three copies

## The library

The needs were a core that a simulator can drive with no threads or clock, and a build with only Rust and a C compiler.

| Crate | For | Against |
|---|---|---|
| `raft` 0.7 (TiKV) | No I/O. Pre-vote, check-quorum, read index, learners, transfer and asynchronous syncs are all there, with years of production use. | Few releases. Its build runs a `protoc` that it bundles only for Linux, Windows and Intel macOS. It panics on what it takes for a broken disk. |
| `openraft` 0.10 | Active. | Built on async tasks and timers, so the simulator would need an executor of its own. |

We chose `raft`, on its interface. Only it was built on; this is not a measured comparison. Reading its source before
writing any of ours turned up five things that its docs do not lead one to expect:

- The election timeout comes from `thread_rng`. A range of one value takes that away, and our own seeded jitter
  lengthens the last tick.
- `become_leader` asserts that the whole log is synced, so a copy may not stand while it has unsynced entries.
- A heartbeat's answer is a "persisted message", which waits for the follower's sync. With check-quorum, slow disks
  would then depose a healthy leader. We send it at once; it vouches for no entry.
- Every committed entry is read back from storage to be applied. Our followers apply nothing, so those reads get
  entries without their data, and there is no cache of entries at all.
- A snapshot is refused unless it already lists the receiver as a member, which a checkpoint older than the change does
  not. Checkpoints are streamed outside the library, which is then started again from the store.

## Disks that forget

Raft assumes that they do not. The starting design's rule was: hear from both others, take their highest term, and
catch up before voting. Working through it showed four gaps.

1. **Catching up needs a leader.** If all three restart, none may vote, so none is elected. The rule became a floor:
   a rejoining copy may vote, but only for a log as recent as the most recent one that it heard of.
2. **The floor must not move up**, or a copy under load chases it for ever. But it must be able to move down: a leader
   reports entries that it has not synced, and may then lose them. It is the lowest report from each copy, and never
   below what that copy first reported as committed.
3. **Acknowledging is as dangerous as voting.** An old disk that still has the old term will help a deposed leader to
   commit. So a copy that is still listening takes no part at all.
4. **The leader remembers what the old process acknowledged**, and its messages may still be in flight. A restart
   counter would be rolled back with the disk. So sessions are random, and each message echoes a stamp that changes
   when a new session is met. This also lets any transport lose, repeat and reorder.

To see whether the tests would notice, each rule was taken out in turn (1,000 seeds of `tests/copies/random.rs`, and
the named tests):

| Taken out | First seed to fail | Named tests that failed |
|---|---|---|
| Listening after a restart | 30 | 5 |
| The floor on votes | 31 | 2 |
| The floor on joining | 2 | 2 |
| Forgetting a restarted copy's progress | 0 | 3 |
| The heartbeat round for reads | 334 | 2 |
| Syncing before acknowledging | 13 | 1 |
| Taking the highest term | none | none |
| Changing the stamp | none | none |
| Sending learners only synced entries | none | none |

The last three were a surprise: each needs three or four things in one order, and random faults did not find it. The
test written for the first had passed for the wrong reason, because the old disk never finished listening. Each now has
a named test that fails without its rule.

## What the seeds found

| Seed | Fault | Fix |
|---|---|---|
| 120 | A new copy was sent checkpoints for ever. With 5% loss, each transfer outlasted the log that was kept for it. A real one would, too, once the store is large enough. | The log that is kept may be as large as the checkpoint. |
| 2416 | A new leader committed its own removal, proposed by the last leader. The library lets it lead on while refusing its proposals. | It steps down. |

A test on real processes found a third: 250 ms after a copy had been wiped and restarted, the leader still called it sound. A
rolling restart that trusted this took a second copy down. A closed connection now clears the mark.

Reading the code again found a fourth. A restored backup that founded three copies filled them before its kernel had
booted, and then took their word that its files were genuine, so it skipped the check with its peers. It now records
that it is a backup before it fills anyone.

## Other choices

**Reads.** An empty entry for each read is the simplest barrier, but costs three syncs. It is also never a cut, so a
kernel that was only ever polled would grow its log without end. Reads use Raft's read index, which is one round of
heartbeats. Leases would be free, but a paused process breaks them.

**Members without a commit index on disk.** The library applies a change when it is committed, and so expects the
commit index to be saved, which would be one more write on each sync. Only one change is ever uncommitted, so all but
the last in a log are known to be committed. Each change is followed by a repeat of itself, which makes the last
harmless.

**Erasing a damaged store.** The first plan was to erase at once. But damage that comes from a bug, such as a malformed
record, strikes all three copies alike, and all three would have erased themselves. A damaged copy now only listens,
until both others say that they are sound.

**No thread owns the core.** The kernel, the connections and the sync thread each take one lock and do their step. A
thread that owned it would add a hop at each of the four points where a record passes through a core.
[Failover](failover.md) tells how a busy kernel was later taken out of this.

**Sending a checkpoint.** Pieces were first read under that lock. Refilling a follower behind a 6-million-entry outbox
(1.9 GB) took 4.2 s, and bystanders' p99 rose from 26 to 178 ms meanwhile, on a busy machine. Pieces are now read on the
checkpoint thread.

**Timeouts.** See [failover](failover.md).

## A restart, or damage, beside a dead machine

With one machine dead, stopping a second copy cleanly and starting it again stopped the kernel: the copy could not tell
its own disk from an old one, and the dead machine might have been the only witness. The same wait kept a damaged leader
from being refilled while a follower was being replaced. The voters were then the damaged copy and the intact one, the
newcomer could not join without a leader, and erasing waited for the newcomer.

| Option | Verdict |
|---|---|
| A "stopped cleanly" flag on the copy's own disk | Unsafe. An image taken after one clean stop can be put back after any later run. |
| Trust the live copy if it led throughout | It need not have: the dead one may have been elected behind a cut, with the restarted copy's vote. |
| The stopping copy leaves its term and position with another | Chosen. It must serve one start only. |

We call that term and position a **pledge**. With it a copy is as good as one whose disk never forgot: it takes the
term without voting in it, and votes only for logs that reach the position. Four details took thought.

- **A pledge goes stale** as soon as a later process acknowledges anything. No process can leave the listening phase
  without having met every member or the pledge's keeper, so the keeper sees every process that could have. It gives the
  pledge to the first that it meets and to no other. It also drops it if the members change, since a process could then
  join without meeting it. It is kept only in memory, so the keeper's own disk cannot bring one back.
- **There must be one keeper.** The first version left the pledge with both others, and passed 200 seeds. Seed 402 lost 32
  confirmed records: the next process joined on one keeper's word while the other was paused, and that one later gave
  its stale pledge to a third process on an old disk. `force-join` can skip the keeper in the same way, which is one more
  reason why it promises nothing.
- **A floor that no one can reach** would keep the copy out even after the third returned. So a pledge is used only if
  the copy's own disk, or the synced log of a sound copy, reaches it. Otherwise the copy waits as before.
- **A leader pledges what it knows to be committed**, not the end of its log, which the others may never get.

A copy that finds damage while it runs has its pledge in its own memory, and uses it by the same rule.

Working through this turned up two ways to lose confirmed records that were already there. Two emptied copies would
hear each other and the third, and elect the third however far behind it was. And a founder with only learners erased
its damaged store on their word. An empty voter now waits beside another, and only voters vouch for an erasure.

With one keeper, 20,000 seeds of clean stops and old disks pass, and 20,000 of the older mix of faults.

Each rule was taken out in turn, with 200 seeds of clean stops and old disks, and the named tests:

| Taken out | First seed to fail | Named tests that failed |
|---|---|---|
| The pledge serves one start | 71 | 1 |
| Someone must hold the pledged position | 18 | 2 |
| Needing a pledge at all | 28 | 9 |
| An empty voter waits beside another | none | 2 |
| Taking the pledged term | none | none at first. The world now asserts one leader a term, and a new test fails. |
| The pledged position as a floor | none | none |

The last is covered nearly always by the floor from the keeper's own reports. It matters only if the keeper caught up
between two of them, and stays because it costs nothing.

## One copy beside three

`vatkeep-lab bench settle --seconds 4` and `pair --seconds 3` on an idle 32-core Zen 3 at 35938e9, in turn, with every
copy on one disk.

| | One copy | Three copies |
|---|---|---|
| Swaps a second | 26,800, 24,000 | 25,800 (96%), 22,300 (93%) |
| Swaps a core-second, over every copy | 7,240, 6,550 | 4,590, 4,140 |
| A lone swap's median wait, ms | 2.7, 3.1 | 4.8, 4.7 |
| Calls a second on one pair | 199,000 | 204,000 |

At b838a7d three copies had kept 86% of 12,600 swaps a second, at 1.7 times the CPU.

Three copies cost about 1.6 times the CPU, not three times, because followers run no vats. An idle copy uses 0.3% of a
core, on 20 ticks and 10 heartbeats a second; that is three times what an idle kernel is allowed, and was not cut.

## What a review found

Each was reproduced before it was changed.

- **A running copy could not be replaced.** The core fills the newcomer first and then removes the old copy, and its
  tests passed because every simulated copy can reach every other. Real copies dial only those on their own list, so the
  newcomer waited to hear from the old copy for ever, while `check` said OK. The old copy must now be stopped, and the
  alarm says so. Keeping three copies throughout would need a list of four for the length of the change.
- **A lagging follower kept its window of two messages when commits depended on it.** The window grew only while the
  log did. With a 40 ms round trip, a follower 9 s behind and the other one lost, nothing was confirmed for 1.1 s in
  simulation. The window now doubles in each tick that commits nothing.
- **A backup does not pass the gate**, so a leader that had lost the others wrote one. The command now reads the status
  first, which does.
