# Owners for the kernel's state

## The problem

In 0.5.0, `Kernel` had 798 methods in 83 files, and each could change any of 71 tables. No signature said what a step could touch, so
no two steps could run side by side, and a hub stopped at what one thread does. A step could wait in over a dozen ways, each with
its own list, and none that an operator could see. Seven files refused work.

## The design

An owner is a *part*, which is its private tables and memory, and a *step* type, which borrows all that one of its steps may touch.

| Step | Changes | Only reads | Posts |
|---|---|---|---|
| `VatStep` | Code, queues, maps, suspended calls, alarms, consequences | Pairs, clients, history | Calls, resolutions and drops for pairs; outcomes for clients; jobs |
| `ClientStep` | The door, URLs, keys | Vats, pairs, history | Calls for vats |
| `PairStep` | Streams, outboxes, peer tables, and the nodes that stand for a peer's | Vats, history | Peers' calls and answers for vats; marks for history; results for audits |
| `ScheduleStep` | Lanes and pacing | The lengths of queues | Nothing |
| `AuditStep`, and listings | Audits; nothing | Every table, by a `Survey` of readers | Comparisons for pairs |
| `CollectorStep` | Traces | Vats, pairs, history | Entries and introductions for pairs; stuck promises for vats |

The router hands each step to its owner and delivers the mail. `mail.rs` has its rules. The stored rows are the same, since
a record was always the tables' changes in the order of their tags, whoever holds them.

- **Refusing.** `Policy` is a read-only view of every level. `admit(class, queue, cost)` judges any call, and `Bulk` is what it is told of
  a crank on a full disk. The thresholds did not change. `limits.rs` has them, and asserts their relations at compile time.
- **Waiting.** A step ends as `Done`, `Idle` or `Blocked(reason)`. One table wakes by the reason, and `why` prints it.
- **Reading.** `Table::read` and `peek` give `Result<Option<_>, Cold>`. `peek` and `need` take `&self` and fill no cache, which is how a
  vat probes the rows that its mail will need. `Row` requires `Send + Sync`.

## Options

| | Why not, or why |
|---|---|
| Free functions, or a wrapper, over `&mut Kernel` | It says nothing more than before. |
| Each method takes its neighbours as arguments | A crank needs 14 of them, through ten levels of calls. |
| A step type that derefs to one shared context | Deref borrows all of it, so a scan's closure cannot use the graph. |
| **A step type with a field for each borrow** | Chosen. The fields kept their names, so most bodies did not change, and the compiler listed each place where an owner reached into another. |

None of the first three was built. When to deliver mail was the harder choice:

| | |
|---|---|
| After each send | Exactly the old order, but a step could never run apart from the pairs. |
| At the end of the step | Wrong. A pair passes a promise as it finds it. A thousand sends of a promise and then its resolution would send the value a thousand times, and a send would overtake values that a full step put off. With this, `no_send_overtakes_the_values_of_promises_that_a_full_step_passed` fails. |
| **At the end, unless it names a promise** | Chosen. Such mail is *urgent*: the crank's later acts wait in memory for its delivery, and a loop over listeners or queued calls treats the step as full. |

Three things had relied on a send taking effect at once. A step's fullness now counts an estimate of its mail. Calls that move
on from a promise count those ahead of them in the mail against the outbox. And a trace that meets a kernel with no pair asks for one,
and reads that fact again in its next step.

The pairs had 23 calls into the vats. Making those mail took three more rules.

- A pair that passes a pending promise must be among its listeners before anything settles it. In the vats' ordinary queue that mail could come behind a
  rejection of the same promise. So such *follow-ups* have a queue that goes first.
- `Finish` must come behind the flush of an embargo, and only the vats know if there is one. So they ask for it.
- A pair cannot probe the rows of the vats. Its probe posts *needs*, and the vats' probe follows.

A call to a missing grant is now refused by the vats, so its references are imported and dropped, like those of a call to a missing object.

## Cost

`cargo run --example steps` in the kernel runs two kernels with no disk, link or sandbox. These are `cachegrind`'s instructions for
both, so they overstate the share of a real node's time. The later rows include protocol 3, which was not measured apart.

| | An awaited call | A client's call that passes two objects |
|---|---|---|
| 0.5.0 | 29,256 | 121,274 |
| Owners and mail | 31,863 (+8.9%) | 130,440 (+7.6%) |
| A look-up of the last row, or in an empty table, inlined | 30,129 (+3.0%) | 125,027 (+3.1%) |
| Rare mail out of the router's loop, and three small tests inlined | 29,892 (+2.2%) | 124,518 (+2.7%) |
| Two features: a count of look-ups, and waking at the end of a commit group | 30,153 (+3.1%) | 125,819 (+3.7%) |
| A loop of prefetches given a fixed bound | 29,710 (+1.6%) | 124,143 (+2.4%) |

The guess was that making a step of 20 borrows, several times for each entry, would be the cost. It is about 370 instructions
a call. As much again is copying mail, 500 is the router, and the rest is spread thinly. The inlined look-up and the loop would have sped up 0.5.0 too:
they pay for the design, and do not make the design free. A cold row that a vat probes for a pair is read twice, which this does not measure.

The owners for pairs and the scheduler cost another 5.5%, which [later changes](cost-of-a-message.md) won back.

## What is left

Ten files have `impl Kernel`: five of the router, three of operators' commands, the boot and the seal. `tests/owners.rs` lets that only fall. There is still one part of each kind.

1. **The graph and the timers** have private tables, but are lent whole to one step at a time. This keeps parts from
   running in parallel. Imports must go to the pairs, other nodes to their vats, and a hold on another part's node become mail.
   `Graph::way` must then read by `peek`. An ID must say whose it is on a machine of any size. Several parts will share each tag, so each needs its own stored count of rows,
   or no table can know that it is all in memory. Scans of a whole table, for audits, listings, terminations and ended pairs, must merge the parts.
2. **One thread's things.** `Backing` is shared by `Rc`, and has the misses, the footprints and the count of bytes written. It, `Ids`, `Waits`, the
   counters and the random stream each need a copy for each thread, merged at the seal. `step.rs` lists them. `Pair::refused_bytes` is a `Cell`, and the pacers are lent to the pairs.
3. **Probes** still use `get`, to which a cold row looks absent. Only a crank's reads and other owners' say `Cold`.

Since settlements share messages, the pairs are [a small part](cost-of-a-message.md#where-the-threads-time-is-now) of a hub's work. Vats' cranks now [run on many cores](cores.md) with one part of each kind. The list above is what more parts would need.
