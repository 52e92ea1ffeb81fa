# Waking a vat at the end of a commit group

A swap cost nine cranks because each leg had messages of its own. An escrow can send one message for many tries only if it
knows when no more are coming in time to share the sync. Only the kernel knows that.

| Option | Verdict |
|---|---|
| A call to itself | Runs at once, since whoever queues a task pays for running it. Every batch has one item. |
| A sleep of 1 ms, as the first probe had | A lone request waits for company that never comes, and for a second sync |
| A new kind of wait, `group_end().await` | Durable for nothing, but the vat needs a flag to say that a call is waiting. If that call traps or is cancelled, the flag stays set and nothing is sent again. After an upgrade it runs old code. |
| An object asks, and the kernel merges the requests | Chosen. The vat keeps no flag, and any later request also serves the earlier ones. |

Only the last was built.

**No table.** A request lives in memory until its batch is sealed, and nearly always its crank has run by then, so nothing is logged
for it. Otherwise it becomes a task in its vat's queue, which the same record logs. That queue already outlasts crashes, cold rows,
throttles and full disks. A kernel whose vats never ask tests one empty map at each seal.

**Ahead of the queue.** A busy vat's queue is seldom empty at a seal. A wake-up at its back would miss the sync, so it is tried
first, and queued only if it meets an obstacle.

**What it sets off.** A wake-up that calls a vat of the same kernel would leave that call for the next sync, where a direct call shares
the first. So it pays for two tasks, as a peer's call does, and a kernel that was otherwise idle works on for up to 250 µs. What
those cranks ask for makes another round. There are at most four, none begun after 4 ms, and an object's request for itself is not among them.

**Failure.** `send_failed` and `on_broken` are only logged if they fail. A lost wake-up would strand all that its vat had gathered, and
its likeliest failure is backpressure, which passes. So it is repeated each second, by a timer, on whatever code the vat has then.

## On real processes

Two kernels, with the probe's `Batcher` at one, and threads of one Python process that each wait for their answer over HTTP. The machine was busy, so only counts are given.

| Clients | Calls | Messages | Records at the sender |
|---|---|---|---|
| 1 | 200 | 200 | 401 |
| 16 | 1,600 | 804 | 925 |
| 128 | 3,840 | 1,789 | 2,088 |

A lone call takes one record to send and one to answer, as it would with no wake-up. These clients could not keep the kernel busy, so its groups stayed small.
A batch also ends after 1 to 2 ms while the log is busy, so a slow sync carries several groups, each with its own message.
