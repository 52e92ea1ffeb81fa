# A forged payer gives two credits one webhook key (E43, open)
- **Found by:** a lead, and then shown by a member's own vat.
- **How it shows:** An escrow credits an account and names another account of that ledger as the payer. The line then has the key of that account's true payment with the same ID, leg and amount. The forger pays the amount itself, and the receiver books one credit of two.
- **Cause:** A key names the escrow of a credit, unless its payer is at the same ledger (`event` in crates/cli/src/bank/events.rs). A ledger shows whatever payer its escrow gives.
- **Why it is open:** To name the escrow in such keys would change those that receivers have, and have them book each true credit again after a restore. To refuse or hide such a payer needs the ledger to tell it from a split-off ledger's, whose line has the same name and no debit here either. Only the escrow knows a split. Neither was built.
- **Test:** `known_issue_an_escrow_can_name_one_of_the_ledgers_own_accounts_as_a_credits_payer`, in `ledger_rules.rs`. It shows the line; that the keys are equal is by reading.
- **Cost:** None; nothing has changed.
