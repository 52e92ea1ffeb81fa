# What the SDK cannot vouch for does not pass

[A second look](second-look.md) found five ways in which `Cents(5)` was still read as `Euros(5)`, and three sound programs that
[seals and comparisons](same-values.md) had broken.

## Messages

`call`, `Reply`, `Restart`, an error's data and a result that borrows asked only for `Serialize`, so there was nothing to read back.

| Option | Verdict |
|---|---|
| An untagged `#[record]` checks itself as it is written | Breaks no program, but misses every enum that is no record |
| The encoder notices a type that writes no name of its own | An untagged struct variant writes one, and `Uuid` does not |
| Require `Data` | A borrow cannot be read back, and nearly every call has one |
| **A trait, `Sendable`: `Data`, and what borrows or holds some** | Anything else does not compile, unless it is wrapped in `AsWritten` |

## Upgrades

The search of a type that is no record passed whatever it failed to reach.

| Option | Verdict |
|---|---|
| Teach it references, and then the next obstacle | No end |
| Trap when a real value asks for serde's copy | Data of earlier code is only read, so it comes too late |
| Refuse every upgrade with such a type | Sound, but `Uuid` and every plain struct would need the author's word, which would soon be given without a look |
| **Turn the burden round** | It passes only if every part was reached, by readers that serde wrote. A dead end with parts behind it, a copy, a hand-written reader of parts or too many ways refuses the upgrade. If serde renames its visitors, that refuses too. |

A deploy is still refused only for an enum that was found, so a vat of 0.5 that ran still deploys. What a type's own code makes of one
number or text, or a `with` function of anything, is its author's, as a `From` is.

## A closure's cache

| Option | Verdict |
|---|---|
| Undo the change, as for statics | A flag that a closure sets would be lost in silence |
| Run such a closure again on replay, over a tape | Every step would record a tape, in case |
| **Keep the change, and trap at the next wait** | Only a replay can disagree, and a call that does not wait has none |

The guess was that the last would leave most regular expressions trapping. But making one makes a hash table, as a count of `regex-automata`'s showed, so under 0.5 too a method could not wait after that.

## A step's cost

A seal copied and compared all of the method's memory. The sandbox now keeps a shadow of the heap, and clears the barrier's cards as it copies them, so each
seal and unseal looks only at what was written since the last. That had been rejected because the barrier leaves out marks that a function has already made. It now forgets
those at each call, but for its own frame's and the statics'. Without that, a method that changed a box between two steps would be blamed on the second.

The digest of what a closure captures is back, as a second line behind the seal. In 0.5 it made a loop over a local list quadratic, so it now has an allowance.
