# One set of rules for a try

## The problem

The next design stores a try either in a batch's row or by itself. Its rules could not be reused for that. They were guards in a dozen
files, which read the SDK's clock, unpacked one row's format and changed public fields. `Escrow` had 64 fields and `Ledger` 71, and any
method could touch any of them. The recovery model checked a separate implementation, so a change to the vats' rules was checked by no search.

This step was to change no answer, row or message.

## The rules: `crates/settlement-core`

It is `no_std` and does not allocate. An `Attempt` is its terms, a `Head` and a slice of `Part`s. Its host gives it an `Event`, has it
`advance`, and then asks what it `owes`, its `proven_outcome` and its `answer`. A ledger's rule is a function from its `Record` to a `Step`,
which asks the host's `Books` only what it needs.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How effects come out | The host asks what is owed. Only four reactions to an answer are returned by `apply`. | A queue of effects would have to be stored beside the state, since a full link or a crash can put a message off for days. What is derived cannot be lost, or disagree. |
| Reasons | The host's type, made from a `Why` and seen as a `Kind` | `Cause` and `Reason` are `#[record]`s. In a crate with no SDK they would be opaque to the upgrade's schema check, and a second `Cause` would repeat twenty variants. |
| Terms | A trait, asked lazily | A `pays` bit for each part would change the row. A commit reads no terms, and a test holds it to that. |
| States | `Preparing`, `Committing`, `Aborting(reason, bar, outcome)` | A `Done` state: a restore reopens a finished try, so that is derived from the parts. The deadline stays outside `Preparing`, since the row keeps it after the end, and a firm try inherits it. |
| Invariants | Ends and outcomes are compared around every event. Stages are checked in `advance`. | A check of all parts at each event is quadratic in a try of 1,000 ledgers. |
| Faults planted in the model | The model misinforms the rules | A switch for each in the shipped crate |

A trap in the escrow freezes money, so only what no input can break is asserted. Two guesses were wrong, and were found by reading the callers.
"Only what is owed is sent" fails when another ledger's link ends the try between the building of a message and its sending.
"A commit has no part that is still asked" fails when the log gives an end back before the try is put in doubt.

### Its tests

| Search | States | Holds |
|---|---|---|
| Any answer at any stage, with restores; one or two ledgers | 190,000 | No panic; a commit has every vote, in time; no refusal of a commit |
| Honest ledgers that run the ledger's rules; up to three | 1,050,000 | Atomic; no outcome before another kernel has it; every state can finish |
| Each ledger event, on every record and every answer of its books | | Ends are final, and repeats change nothing |

They take 11 s. Of twelve faults planted by hand in the rules, they caught eight. The other four matter only around a restore, and now have a story each.

## The model

To store whole attempts in it, with acknowledgements as messages, was not tried: its largest scenarios already have 15 million states. It keeps its small
state, and makes an `Attempt` from that for each step. So it is a third way of storing a try.

| | Before | Now |
|---|---|---|
| Scenarios with no violation | 50 | 53; the directory can be a witness |
| Removed rules that are caught | 44 | 45 |
| States of `three-ledgers-2` | 14.8 million | 16.4 million |

The old model differed from the vats. Its ledgers kept a record of a drop that they never held, and none of a decline. It dropped a try at once
when one ledger put it off. None of that hid a violation.

- The checker still decides by itself what a client could be told. What the rules say is added to that.
- That first gave "both committed and refunded" in 17 scenarios. It was the model's fault: it keeps a book's `Keys` entry as a refund, which a
  ledger then reported. A real ledger has no record to report. So a reported refund is not counted there.
- A million walks no longer found `CallerJoinsRollCall`, for which the old ones had needed 6 s. `remove` now goes on to visit every state.

It still has no screening, no questions about a repeat and no bars. Only the crate's own searches have those.

## Fuel

For each swap among 32, in the escrow's four cranks:

| | `settle` | send | decide | close |
|---|---|---|---|---|
| Before | 58,100 | 22,200 | 14,400 | 12,300 |
| The rules, with parts in a `SmallVec` | 60,000 | 23,400 | 16,100 | 14,100 |
| A `Vec`, and a tag byte for the state | 59,500 | 23,200 | 15,700 | 13,700 |
| Reasons and owners boxed | 59,100 | 22,700 | 14,600 | 13,500 |
| Terms read in their row, names compared as bytes, an answer's path inlined; with sections | 59,500 | 21,700 | 14,400 | 12,900 |

The first failed the cost tests. Fuel is paid for each word of a try that is moved, and a `SmallVec` tests its tag at each use, which costs more than its allocation saves.

## Sections

A map belongs to an object, under a hash of its name. Three ways to group them were weighed.

| | |
|---|---|
| Further objects | Their maps have another owner, so every row would have to be moved, and open calls of old code would not find them |
| Views that borrow some of the root's fields | The root keeps them all, and any method can still reach them |
| `#[section]`, a struct whose maps are its object's | Chosen. No row moves, and the schema is the same. |

A section with one stored field is `#[serde(transparent)]`, and keeps that field's name and place. So the roots' records are unchanged, which matters
most for the ledger's: it is stored by position. `Escrow` now has 26 fields and `Ledger` 27.

The fields of both `Connections`, both `Restoration`s, `Links`, `Files`, `Conditions`, `Splits`, `Queue` and `OpenTries` are private to their modules. The ledger's `Tries`,
`Mandates` and `Keys`, the escrow's `Outcomes`, `Witnessing` and `BookIndex`, and the old releases' rows still have public fields. Most of recovery is still methods of the
roots, since it changes tries, links and the party together.

Old code still reads the roots, so the escrow's version still cannot rise. `migrate/` has what reads old rows, but a few branches for version 0.6 remain outside it.

## For batch rows

- Keep a `Head` for each try and one list of parts for the batch, and `resume` each on its slice. `Part::to_byte` is all that a part needs.
  The test `a_batch_commits_in_two_flat_passes…` is that loop.
- A try that commits has one of three heads (`Preparing`, and `Committing` proven or not), and needs `begun`, `due` and its flags. A declined one needs a reason.
  To spill a try is to store the same head and parts in `row.rs`'s form. No event is involved.
- The parts' bytes are each try's own. A batch that keeps one stage for each ledger must spill a try whose part differs, or one cut ledger holds up the rest.
- That a ledger elsewhere has just confirmed is not stored. List the outcome in the crank that hears it.
- `Heard` is ignored unless the part is marked sent. The host's `may_decide` is not in the rules: give a try in doubt no clock, and send nothing for it.
- Each try has its own `due`. `Clock::uncounted_since` is a host call for each commit, so a batch should cache it by `begun`.
- At the ledger, `Books::set_aside` changes balances, and `Effect::Hold` must follow it. Carry out each effect before the next item, since two may share a key or an account.
  A `Books` over prefetched accounts can take the place of `ledger/life.rs`'s `Unheld`.
- Not in the crate: which try an ID leads to (`claim_id`, `claim_outcome`, `has_twin`), the state of a key (`ledger/keys.rs`), limits (`ledger/room.rs`), and operators'
  rulings on legs from before 0.6 or on orphaned holds. The last reach the rules as an ordinary end.
