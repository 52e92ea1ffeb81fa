# One thread for a record at each copy

## The problem

With three copies a small member's settlement took 7.1 ms of CPU, 62 wake-ups and 191 segments. `strace` showed a record's path:

| | Before | Floor | Now |
|---|---|---|---|
| Threads at the leader | The kernel's, the sync thread, a reader, and the kernel's again | 1 | 1 |
| Its wake-ups, besides the disk's | 4 | 1 | 0 to 2: an answer that comes during its own sync wakes nothing |
| Threads at a follower | 1, in a task runtime | 1 | 1, in a plain loop |
| Its system calls | Wait, read, two writes, sync, send, and one `setsockopt` on average | Wait, read, write, sync, send | Those, the echo's write, and two settings of a timer |
| Segments for a message | 1.5 to 2 | 1 | Little over 1 |

A follower was already near its floor. Its task runtime was a sixth of its time.

## The design

- **Any thread may read.** The copies' sockets are in an `epoll` set of their own, with `rustls` directly on them. Two threads take turns at it, and the second wakes only if a sync keeps the first for 20 ms.
- **A light leader's kernel borrows the reading.** It sends, syncs and reads while its loop is on the [shelf](threads.md), so a disk that hangs costs it 20 ms. The clock reads before each tick, so a long crank is not taken for the followers' silence. The loan ends if the kernel is stuck, busy, or has not synced for a second.
  After a sync of over 5 ms the kernel leaves its syncs to the sync thread for twenty times as long.
- **Timers move without waking anyone.** The clock and the relief sleep on a `timerfd`. The relief had woken ten times a second.
- **A pair shares one connection,** so acknowledgements ride on answers. Both still dial, so earlier programs are served as before.

The last had a trap. Only the process at a copy's address used to hear anything meant for it, and the links' stamps rest on that. Answering on any accepted connection would let a replaced machine join beside its successor.
So a copy sends a fresh riddle to the address, and writes on the accepted connection only once that has come back on it.

## What each change gains

Ten kernels at 87 settlements a second, on a real disk, in pairs that ran at once on a crowded machine. Each is one pair, but for the last two rows.

| | CPU | Wake-ups | Segments |
|---|---|---|---|
| A plain loop, and no `TCP_QUICKACK` | −6% | −1% | +16% |
| One connection, on top of that | 0% | −1% | −31% |
| The kernel sends, syncs and reads, on top of the first | 0% | −30% | +1% |
| All, with the timers | −7% | −18% | −17% |
| The same, at a quieter time | −15% | −39% | −23% |

The typical wait fell by 6 and 10%. At saturation, `bench settle --copies 3` ran at 0.97, 0.85 and 1.04 of the earlier rate in pairs, and at 0.55, 1.40, 1.21 and 1.41 in turn, for about the same CPU a swap. The machine was too busy for those to decide anything.

## Wrong guesses

- **That a wake-up costs 100 µs.** By the profile, the call that sleeps costs about 5. The rest is the cold code that then runs, and that runs on whichever thread has it. So a third fewer wake-ups saved no CPU by themselves. They should count where each waits for a core.
- That it had gained 31%. That summed the threads that were alive, and a relieved thread takes its time with it. Count whole processes.
- That a thread which is late is hung. On a full machine most kernels' threads were replaced within seconds. One that is ready to run now has a second more.
- That the kernel's stale timers matter. They are a sixth of a light leader's wake-ups, but [replacing them](alternatives/threads/stale-timer.patch) changed the CPU by 0.05%.

An acknowledgement that waits can make TCP repeat a packet. Repeats that prove needless no longer count as losses, by which leaders are judged.

## What still wakes an idle copy

Thirty copies just after a load, with the drill's own looks, once [calm copies said less](light-members.md) too.

| Thread | Why | µs a second each, before | After |
|---|---|---|---|
| Readers | Heartbeats and reports | 1,070 | 790 |
| The clock | The same | 760 | 470 |
| The checkpoint's | A look each second for the store's files, in 15 calls of `statx`, and the first check of its pages | 530 | 560 |
| Side | Probes of other members every 5 s, and a look at the lists every 2.5 s | 530 | 590 |
| The kernel's | Its links, and the drill's clients | 250 | 290 |
| The allocator's | | 120 | 80 |
| Whole process | | 3,440 | 2,810 |

**The target of a quarter is missed,** and so is 0.4 under load: with the other changes up to 8d774ccf, these ten kernels took 0.75 of their CPU.
What is left under load is flat. The kernel's thread is 61%, of which the task runtime and its `epoll_wait` are 6. Followers are 30%, and the clock 5%. Only fewer records and messages would cut much of that.
