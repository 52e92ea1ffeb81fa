# Judging the books once recovery needs no operator

The drill and the witness used to act as the operator: they connected again, resolved, adjusted and reopened, and their judges
excused whatever those steps could not reach. With batches and [recovery](recovery.md) those verbs are gone. Keeping the excuses would have hidden a
recovery that loses a settlement, so each judge was rewritten from the table of [what no recovery can do](../docs/reference/recovery.md#what-no-recovery-can-do).

## Stricter

| Judge | It let through | Now |
|---|---|---|
| Drill, witness | A lost ledger's legs, and a lost escrow's records and holds | All must come back. Only a loss at the escrow and its ledgers together excuses one. |
| Drill, witness | Legs in doubt, if they were listed | Every settlement is applied, every party is open, and no hold is left. |
| Witness | A forced `reopen` while the escrow that it named was alive | It gives a new vat its recovery key, and does nothing else. |
| Witness | An error in place of a refund, in any run with an upgrade | No such excuse |
| Witness | A hold at the payer's ledger, for a released settlement with no record | Any hold fails the run. So does a mandate's position that is not the sum of its legs. |
| `full_ledger` | A ledger that crawls | Messages, cranks, logged bytes and failed writes are bounded by counts. One run had 15,944 messages, 15,947 cranks, 10,301 records and 9,374 failed writes. |
| money/recovery | An unapplied commit that only the escrow lost; a refund that only the escrow lost | A ledger must have lost it too, and for a refund the payer's. |

**`undid_relinking`, read again.** It is meant for a restored origin that has forgotten its new link to a wiped peer. It also excused an origin that was itself
wiped, and operations that had ended before the restore. It now needs a restore, and an operation that outlasted its start.

## Replaced

| Check | Why | In its place |
|---|---|---|
| The drill's `throw` | A leg can no longer be sent to an object that poses as a ledger. | The same crank is the settlement's `when`. It commits one leg, holds another and sends an object, and the settlement commits if it does not throw. |
| Mixed networks in the drill, and the witness's upgrade | An escrow of 0.6 refuses a ledger of 0.5, and the changelog says to upgrade ledgers first. | They keep that order. This covers less: the other order is left to the settlement's own tests. |
| The case money/824 | It showed that other order. | Deleted. `mixed-versions.toml` checks its promise, that nothing fails. |
| The witness's full outbox | 60 payments no longer take 40 entries. | Single payments then fill it. |
| `bench backlog --load refunds` | A refund whose reserve never left for its payee ends during the cut. | Every payer is behind the cut. |
| The cases late-refusals and contract | They called `reconciled`, `adjust` and an escrow's `resolve`. | `recovery` must name the ledger behind a full link. `gone` must list the commit that a retired ledger never confirmed. |
| The case upgrade-load | No rolling upgrade starts from 0.4, and an escrow gets back nothing that it settled under 0.5. | It starts from 0.5, connects the roots that its legs name, and restores the escrow only from a later backup. money/recovery's `upgrade` restores only a ledger from an earlier one. |
