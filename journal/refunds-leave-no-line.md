# A refund leaves no line

**Problem.** A commit has a line at each ledger, so any restore gets it back whole. A refund is only a key at the payer's ledger, with no reason, and the payee's bank has nothing durable of it. E24 and E26 to E28, and E32, all come from that, and E25 is the same for a repeat. Each is still [open](../docs/known-issues.md).

These cures were weighed by reading, and none was built.

| For | Cure | What stands in the way |
|---|---|---|
| E24 | A payer's decline turns a dropped try into a refund | Another ledger may already have been sent the drop, so a restored escrow would hear two ends. It changes the rule that the first end stands, on which the recovery model rests. |
| E24 | The escrow repeats such a try itself | The other ledger is still failing, so the repeat is dropped in the same way |
| E25 | Answer a repeat only once the directory has it | No repeat would be answered while the directory is away |
| E26, E32 | The payee's bank notes each release | Every declined payment of the network would go through its one directory. Unless the core also waits for that, a gap remains. |
| E32 | A restored bank asks the payer's about each open offer | It covers only those in the backup. Of an offer that was lost, it knows no bank to ask. |
| E27 | Ledgers keep the code | An end does not carry it, so it needs a new message and a new row, for each refund |
| E28 | The ledger says that the key was refunded before | Its own restore gives such a key to a try whose refund is on its way, so a first refund could pass for a repeat |

E34 is of another kind. A reason does not say who gave it, and that would be a new field in each answer and row that has one.
