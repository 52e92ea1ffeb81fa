# A rejected offer was pending, or accepted, after a restore
- **Found by:** an independent test (case answers/06, E32).
- **How it showed:** An inquiry got `PDNG` and a verdict `ACSP`, after `RJCT`, until the deadline.
- **Cause:** A release [leaves no line](../refunds-leave-no-line.md), and the bank took what it lacked for what had not happened.
- **Fix:** An open offer from before a restore has the state `unknown`, which the worker gives as 503. So has a bank's own open order whose ID its ledger has ended. A verdict counts all the same, and a payer's bank answers one on a refunded payment with that refund.
- **Tests:** `no_answer_about_a_payment_that_has_ended_says_less_unless_it_says_that_it_does_not_know`, which now has far deadlines too; `a_cores_own_code_comes_as_it_was_given_and_no_restore_makes_its_offer_pending_again`.
- **Cost:** A new state, which Rust and Java libraries of 3ff6ef27 cannot decode, so their call fails though its verdicts count. An offer that was open at the backup is not shown as open again.
- **If both banks had lost the refund** (E39), the payer's offered the payment again, and the payee's could not tell that from a new offer. So for 65 minutes a restored bank asks its ledger first, with one `are_unused` for each letter, and refunds what that has as refunded.
  To ask about each order would have taken them all off the batch's path. `an_offer_whose_refund_both_banks_have_lost_is_not_open_again` failed before.
  It costs a call within the kernel for each letter, and no offer leaves until the ledger has recovered. If the hub has lost the refund too, no one has it, and the payment is a new one.
