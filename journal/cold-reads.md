# Cold reads, modules that are not loaded, and machines that fail

## The problem

Three things could stop a crank that were not the vat's doing. A module that would not load was saved as `Trapped`, which
lost a commit. A module that had to be compiled held the kernel's thread for about 0.3 s. A cold row held it for a read
of the disk, which on an old store with random IDs was over half of its time.

A crank is a draft, so all three have one answer: drop it, leave its task at the head of the vat's queue, and park the
vat. They differ only in what unparks it: a timer, or the end of an errand on another thread.

## The kernel's own reads

Other steps change tables as they go, and cannot be dropped.

| Option | |
|---|---|
| An undo log for every step | Streams, queues and clients' waiters are in memory, outside the tables. Each would need its own undo. Not built. |
| Run the step on a coroutine, and suspend it at the read | Sockets would be served meanwhile, but no other step could run on half-changed tables. Not built. |
| **Probe first** | Each kind of step reads what it will need without waiting. A wrong forecast costs a wait, never an answer. |

Probes duplicate knowledge of what steps read, and can drift from it. The simulator measures that: each row is cold by
itself until fetched, and it counts the reads that still waited.

| Over the random seeds | Reads that waited, for each 100 fetched |
|---|---|
| Cranks, entries, requests, timers, jobs and collection probed | 31 |
| Also traces and audits; small tables resident; no look-up for an ID newer than the checkpoint | 2.5 |
| Also the kinds below | 0.011 |

The last row counts a step that is out of tries once, however many rows it then waits for, and leaves out the simulator's
own looks at a kernel. Counted as before, it is about 0.1.

The last change of the second row helps a warm kernel too. An object that was released twice in a step, or a timer that had
fired, was looked for in the store after it had been deleted.

## Finding the rest

A backtrace at each read that waited, in the simulator and in real kernels whose `rows` was dropped from the page cache
ten times a second. Of 19,400 in 300 seeds:

| Kind | About | Cure |
|---|---|---|
| Operators' commands, mostly listings | 4,900 | A listing only reads, so it is its own probe. The others probe first, and their crank can be dropped like any other. |
| Deferring a release | 3,100 | The way out for a cold row itself looked in the list of deferred ones. That is now probed with the object. |
| A link's place in its outbox | 2,800 | Found when the first batch is read, and not in the handshake |
| Comparing peer tables | 2,200 | Probed. After a backlog it reads each export that was mentioned meanwhile. |
| Tasks that fail with no crank | 2,100 | Their results are probed |
| The end of a trace | 1,700 | Probed for any verdict that it could reach, since the second pass and the verdict must be one step |
| Passing a new promise, exporting a new object | 1,600 | No checkpoint can have such a row |

We guessed that real kernels would show the same kinds. They showed two others, which the simulator had been told to
overlook or never did: the meta row of each new checkpoint (12 of 13 waits in `bench aged`), and the first URL that a
connection shows. The meta row had "just been written", but a machine that is short of memory drops clean pages whenever it
likes. The kernel now learns of a checkpoint when that row arrives, which is safe because it only lets rows go later.

Afterwards no read waited, but at boot, in `bench aged`, in `bench hub` with 14 peers of 60,000 references, or in
drains of 290,000 refunds and a million payments.

We wanted every seed to fail on a single wait. One cold seed in two still has one, where a step's own changes lead it on to
another row, and an exact forecast of that is the undo log again. So scenarios of ordinary work allow none, and the
first 300 seeds allow one in 3,000.

## Fifty modules and an empty code cache

Fifty different modules, each called at once after a restart, on a shared machine with twice as much work as cores:

| | First answer | Last | Longest wait for `/metrics` meanwhile |
|---|---|---|---|
| 0.3.0, one run, modules of 235 KB | 0.45 s | 22.7 s | 13.2 s |
| Now, three runs, modules of 530 KB | 1.1 to 1.5 s | 3.9 to 4.2 s | 67 to 93 ms |

## Parallel reads

A vat's calls keep their order, so parking alone would leave one read in flight for each vat, no more than before.

- Letting calls from different sources pass each other would change what programs see: a resolution and a later call from one peer now arrive in order. Not built.
- Instead the calls behind the first are rehearsed, and dropped. A method whose rehearsals keep missing nothing, such as a commit, is left alone until one of its calls misses.
- A crank that misses a map entry is told that it is absent and runs on, so one run finds all of its independent misses.
- A peer's inbox is probed ahead in the same way, and a request's key is fetched as it arrives.

## What went wrong on the way

- The first version took a task off its queue and put it back. Each try then logged the task, its holds and its saved call again. With every row cold and slow checkpoints, one seed in a thousand did not settle in 60 s. Now nothing changes until the task has run.
- Cranks that were put off made records that no one waited for. With a small limit on unsynced bytes, the kernel stopped for the second that such records are kept back. That was a fault in the commit policy, which now counts a stopped kernel as waiting.
- Calls that were looked at before their module had loaded were never rehearsed, so 100 calls took 100 rounds of reads. A scenario now bounds the rounds.

## Limits

- A call with no key that only reads stores nothing if it runs at once. If it is put off, its task is logged like any queued one.
- Once 256 calls wait behind a cold row, the peer or the clients' queue that brings the next is held, with whatever is behind that. Otherwise a backlog would move into the vat's queue and be refused there.
- A step that has been put off 256 times waits for the disk. That ends thrashing, and reports a read that keeps failing. It also
  bounds a crank whose rows each depend on the last, which is run again for each and would otherwise take quadratic time.
- Modules are compiled when first needed, side by side. Compiling all at boot would put the one that is wanted behind the rest.

## The row cache

Rows used to stay only while they were used between each two sweeps. Keeping everything up to the budget would make
memory follow a backlog, whose rows are each read once. So only a row that is read from the store a second time is
kept for longer.
