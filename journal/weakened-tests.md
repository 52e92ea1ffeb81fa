# The tests that had been loosened

Each had an independent second reading. [An earlier pass](bugs/tests-excused-too-much.md) made most of them strict.

## Made stricter in this reading

| Judge | It let through | Now |
|---|---|---|
| Oracle | Silence about a one-way send once its peer was lost or retired, though [the contract](../docs/promises.md#1-delivery) now reports that | A sender whose own kernel has lost nothing must hear of a send that never ran. |
| Oracle | Silence about a one-way call's rejected promise, anywhere, once any state was lost | Only if that call, or a promise that it follows, can have met the loss. |
| Oracle | `QueueFull` for any pipelined call, once some disk had been full and some state lost | Only if the call can lead to what was lost. |
| Oracle | A decline at 1 MiB in the outboxes, for ever after a full disk | Only while the store has under 8 MiB of room, or the disk was full in the last 2 s. |
| Oracle | A suspended call with a long message that waited, with no check of the outboxes | They must have had their share, as for a new call. |
| Scenario of a retired kernel | It no longer showed that the kernel remembers being retired | It is told once, and after a power loss its calls still fail as `PeerRetired`. |
| Drill | Silence about a one-way message that was sent after its receiver's disk had gone | Its sender must be told. |
| Witness | Silence about a one-way send that must fail, if its receiver was lost | The same. |
| Witness | One declined send as the excuse for any number of promises that were not passed on | One for each. |
| The record's load | Any `QueueFull` with a small queue limit; and in any run, one that met a one-way send, a tour, a loan, a chain or a leg | It needs a full disk, a wait of 30 s, or more calls under way to that vat than its queue holds. |

From outside, a sleeping call looks like a queued one. So the last check says little at limits under about 100.

[Recovery](exact-books.md) let the drill and the witness drop most of their excuses for a lost disk.

## Excuses that stay

| Judge | Excuse | Why the contract allows it |
|---|---|---|
| Oracle | A call runs after "did not run", following a rollback | It says so of a single copy. It is a known issue. The excuse covers a call that the lost history declined for want of room, whether its sender hears before or after the old disk runs it. |
| Oracle | A decline on a full disk, by the rules of [storage](../docs/reference/storage.md#a-full-disk) | `QueueFull` arises when a disk or a queue is full. The call did not run, and its sender is told. |
| Oracle | Either side of a retirement sees `PeerRetired` | The table of rejections says so. |
| Oracle | Doubt about a call that leads to a forged name | A kernel cannot tell such a name from one of a lost incarnation. Doubt claims nothing that is false. |
| Oracle | A repeat runs again once its key can have expired | A key lasts for 24 hours. |
| Simulator | Unsynced records while outcomes expire | Nothing that depends on them leaves, and no other count may change. |
| Simulator | One unknown URL for each lost answer to an import | A pinned URL is a root, so its object is not garbage. |
| Drill | A message that may have run in a lost history | The record of its arrival went with the disk, and its sender was rightly told nothing. |
| Drill | Probes in outboxes, and kernels that are not quiet at one instant | Tables must match and garbage must go, and both are checked. The collector need not rest. |
| Drill | The audit asks again if the lead has moved | A failover is a restart, and every answer is still checked. |
| Witness | A send with an expiry is refused | Promise 9 refuses it behind a late outbox. Clients cannot see that lateness, so the overload scenarios check it. |
| Witness | A client's call that was open in a moved or restored store is in doubt | [Its kernel cannot know](bugs/restored-key-said-did-not-run.md) that no other history ran it. It must pass every check of a call that did not run. |
| Witness | A restored escrow gives up an ID with an error | It says "refunded" only on a ledger's word. It must keep nothing, and give a reason that would excuse a refund. |
| Scheduler | A late drain ends by 56 s | The promise is 60 s. |

These bound only speed or needless elections, and are as loose as they were: the simulator's count of cold reads, the stalls that a leader survives,
a long link's rate, `bench storm`, `bench hub`, the load of `bench backlog --load payments`, and the limits of the two drop storms.
The limit on a swap's fuel has risen from 140,000 to 250,000, as a cost of the SDK's fixes.

Three judges still take a refusal on trust: the oracle in seeds with tiny limits, the drill for a one-way message's `QueueFull`, and the
record's load for `OutboxFull`. Each checks that the call did not run, and that its sender was told.

## Still looser in 0.6.0

Independent readings found these, and they have not been tightened.

| Check | What it lets pass | The cure |
|---|---|---|
| Oracle | `OutboxFull` for a send in a client's first crank, behind 64 undelivered calls of which one is 0.5 s old. | Count entries, and not calls |
| Oracle | Doubt in a promise that follows a call to a forged name, as in that call itself | |
| Mixed networks | An escrow of 0.6 at a ledger of 0.5, which is now refused. The drill, the witness and the cases avoid that pair. | Make it on real processes, and check the refusal |
| `money/recovery`, `upgrade-load` | An escrow that is restored from before its upgrade | Restore one |
| The drill | An overdraft on the way at a restored ledger; a party that never recovers, if any kernel is gone; a fifth message for a `throw`; more texts of errors | Tie each to the party that was lost |
| The drill, the witness and `money/recovery` | An overdraft of up to the credits that were lost | |
| The witness | A settlement that is half applied across three ledgers after a joint wipe; a replacement ledger that is changed while closed | |
| The command's `upgrade.rs` and `stuck.rs` | Any number of waiting calls, where it counted 10,000; no call that finishes on old code | Use a vat that still suspends a call for each |
| `verdicts.rs` and `network_file.rs` | A follower's own all-clear; the action that an `apply` with no change records | |
| A read stores nothing | The first 100 reads of each method at a root with no `routine!`, which are recorded. It has had no second reading. | Record only calls that change something |
| The flipped bit | Up to 400 seeds, where 100 had to give ten detections | |
| `record/load` | What an escrow's first deal leaks; a stale look-up of a settlement that is refused as `no_account` or `over_limit` | Allow only the ledger's watch |
| The drill's `recovery_s` | Where no touched operation can end, it is the time to a wiped kernel's first commit. It was a failure. | |
| A scan of one family | It also sorts a family that shares its bin | More bins in a shard |
| A swap's cost | 275,000 of fuel for a lone one | Read a try's row in place |

No second reading has checked these: the tests of the escrow, the ledger and the SDK that the redesigns replaced, and the drill's allowance for
a ledger's watch on an escrow that has made a deal.
