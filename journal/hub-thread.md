# A hub's thread

## The problem

At 5359b7c a hub with 300 peers filled its one thread at about 5,000 settlements a second, and two thirds of that went
on sockets, TLS, sealing and the loop. Each batch has an entry or two for each peer, so every per-peer cost is paid
for nearly every entry. The target was 16,000 a second with p99 under 100 ms. **It is missed.**

Whatever moved to other threads had to cost a small kernel nothing, since 600 may share a machine, and had to leave the
gate where it was. It does: the engine gives out only bytes that have passed the gate, and no other thread sees any
others.

## Three designs

All three were built into one program and chosen by environment variables: `alternatives/sockets/three-designs.patch`,
on 420696e.

| Design | The loop | Other threads |
|---|---|---|
| A writer, as before (`OWN=1000`) | Watches and reads every socket | One writes, while the kernel has cranks waiting |
| Handing over (`OWN=1000 HAND=1`) | Watches every socket | Up to four read and write, while the kernel has cranks waiting |
| **Threads that own sockets** | Watches, reads and writes its first 16 | Each watches, reads and writes a share of the rest |

`vatkeep-lab bench hub --no-ratio --from 7000 --step-s 3`, in turn on an otherwise idle 32-core EPYC whose sync p99 was
27 to 33 ms with 307 writers. The first step, which offers 7,000 operations a second, of which 6,580 should commit:

| Design | Committed a second | p50, ms | p99, ms | Most committed at any step |
|---|---|---|---|---|
| A writer | 6,081; 6,049 | 80; 61 | 6,018; refused | 6,081; 7,243 |
| Handing over | 5,932 | 64 | 6,018 | 5,932 |
| Threads that own sockets | 6,542; 6,473 | 35; 54 | 337; 693 | 7,354; 6,473 |

Only the third nearly keeps up with that step. It was chosen, though two runs each cannot tell the peaks apart.

**Wrong guess.** Handing over looked best on paper: it needs no rule for which sockets move, and an idle kernel never
uses it. But the loop looks at its sockets every 80 µs and finds about four ready, and waking a thread for them costs as
much as reading them. In a profile the waking took 8% of the kernel's thread and `epoll` 2% more. With sockets of their
own, the threads are woken once for each opening of the gate: 1.2%.

The rule is a count and not a load, because moving sockets back and forth needs a threshold in each direction and gains
nothing that we could measure. A kernel with 16 connections or fewer has no more threads or hops than before.

## What else was in the profile

| | Share of the thread | Now |
|---|---|---|
| Finding a peer or a session in a tree, about ten times a batch | about 6% | Hash tables |
| Making each hold a suspect, and clearing it | about 3% | [Not suspected](cycles.md#a-hubs-standing-references) |
| Asking the store about random IDs that it lacks | 12% | 7% with the store's filters |

What is left is flat. With 60 peers at 5,000 a second, on a busy machine:

| | Share |
|---|---|
| Cranks: the vats' code, their maps and applying their drafts | about 50% |
| Taking entries, and checking that their rows are at hand | 17% |
| Sealing and handing over to the log | 10% |
| The loop, and its own 16 sockets | 11% |
| The hub's own clients' HTTP and JSON | 5% |
| Waking readers, eviction and the scheduler | 7% |

## Why the target is missed, and what sharding would give

**Wrong guess.** We took the thread's cost at saturation to be the 60 to 80 µs of the first profile, so that losing the
sockets would reach the target. That figure was for a crank, and an operation is two. The hub now spends about 125 µs
on one.

Sharding by vat would take the cranks, with their share of logging and eviction, off the thread: 55 to 60% of it. Four
shards would give at most 1.75 times the rate, about 13,000 a second, and any number at most 2.3 times, before the cost
of passing each call to its shard and merging the shards' records into one log.

On one machine even that could not be shown. At 8,000 operations a second the 307 kernels, the proxy and the clients
kept 70% of the 32 cores busy and had most of the rest waiting for the disk. At that cost for each, the machine is full
at about 11,500 whatever the hub does. So sharding was not built. It is worth weighing again with the hub on a machine
of its own.

## Clearing ended incarnations got slower

In `vatkeep-lab bench storm --peers 60 --planted 6 --idle-s 2`, `sweep_s` went from 5.9 s at 5359b7c to 11.7 s. We
suspected that jobs were held back, by rounds or by checkpoints, or were scanning past tombstones in the sorted runs.
Under `perf` the kernel's thread is busy for the whole sweep, so it is not held back, and no function of the store takes
2% of it. Most of the time goes on finding, adding and removing cached rows, as it did before.

The largest function was a new one. The cache's budget notes each read from the store as one bit in a mebibyte, and the
bit was chosen by a hash of the whole key, so a walk in key order touched another cache line for every row. Now 64
neighbouring serial numbers share a word. Keys without one, such as those of imports, are still scattered.

All under `perf`, on a shared 32-core machine with a load of 7 to 20. The share is of the thread's samples from the
hub's restart on.

| | `sweep_s` | Noting reads |
|---|---|---|
| 5359b7c | 5.7 | none |
| A bit anywhere | 7.7; 7.3; 8.7 | 9.8%; 7.8%; 8.6% |
| Neighbours in one word | 9.7; 6.5 | 2.3%; 3.3% |

That saves about 6% of the thread, which is less than the runs differ by, so **no gain in `sweep_s` has been shown, and
it is still slower than at 5359b7c.** The probes in `advance_job` repeat each step's scan and look-ups. They are also
where its rows are first read, so removing them would save only part of their 18%. That was not tried.

At a load of 80 the same sweep took 17.7 and 17.4 s beside 5359b7c's 7.4. The job and its eviction had only 40% of the
thread's time, and bystanders and their short batches the rest. So on a busy machine most of the gap is the job's smaller share.
