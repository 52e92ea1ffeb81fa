# A payee's reason hid that an ID had been refunded before
- **Found by:** case banks/14.
- **How it showed:** After a prune and a move, a repeat for another amount was answered as a first refund, and the bank kept that amount.
- **Cause:** The first ledger to decline gave the reason. If that was the payee's, the payer's `refunded_before` was dropped.
- **Fix:** A payer's `refunded_before` replaces any other reason. No refund is told before every payer has answered, so no answer changes.
- **Test:** `a_repeat_of_a_refund_says_so_though_its_payee_declines_it_first`, in `escrow_rules.rs`.
- **Cost:** None.
