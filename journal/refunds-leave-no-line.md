# A refund leaves no line

**Problem.** A commit has a line at each ledger, so any restore gets it back whole. A refund was only a key at the payer's ledger, with no reason, and a repeat of a payment was nothing there.
E24 to E28 and E32 all came from that.

**Chosen.** Nothing is said of an ID until a second kernel has it. The payer's ledger keeps a refund's [code](bugs/refund-changed-its-code.md) and a [repeat's terms](bugs/restored-escrow-forgot-a-repeat.md) for the escrow, and the directory keeps
[what the ledger has said](bugs/restore-freed-an-id-that-was-shown-as-refunded.md) by itself. No message was added. One property test covers all four.

These were weighed by reading, and not built.

| For | Cure | What stands in the way |
|---|---|---|
| E24 | A payer's decline turns a dropped try into a refund | Another ledger may already have been sent the drop, so a restored escrow would hear two ends. Nor does it help if the decline is lost with the ledger's disk. |
| E24 | The escrow repeats such a try itself | The other ledger is still failing, so the repeat is dropped in the same way |
| E24 | A decline holds its keys until the escrow's end | A second round trip for every refund, and an earlier escrow sends no such end |
| E25 | Answer a repeat only once the directory has it | No repeat would be answered while the directory is away. It is done only where the payer's ledger shares the escrow's disk. |
| E25 | A witness keeps the repeat | The payee already has a record under the try's number. A new number must not overtake queued reserves, so it needs a second try for each repeat. |
| E27 | The end's tag has the code | An escrow that is restored with earlier code would not know that tag, and would drop a try that it had called refunded |
| E27 | A payer's decline always becomes the reason | A timeout or a `cancel` would change its code, and two payers could be heard in another order after a restore |
| E26, E32 | The payee's bank notes each release | Every declined payment of the network would go through its one directory. Unless the core also waits for that, a gap remains. |
| E32 | A restored bank asks the payer's about each open offer | It covers only those in the backup. Of an offer that was lost, it knows no bank to ask. |

**Wrong guesses.** That ledgers could keep a code only with a new message: an end already has a note, which they ignore. And that a restored ledger could not tell a first refund from a repeat: a book names the try for which it uses up a key.

E32 was ended with neither: such an offer is [shown as unknown](bugs/released-offer-was-pending-after-a-restore.md). For E26, each payment [has its own key](bugs/like-payment-shared-a-key-or-a-bar.md).
