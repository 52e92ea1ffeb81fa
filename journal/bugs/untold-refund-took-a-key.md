# A refund that could not be told still used up its ID, until a restore
- **Found by:** the bank's property test.
- **How it showed:** A payer's ledger was restored while its payee declined the payment. The ID was then `refunded`, and after a second restore unused.
- **Cause:** The client got an error, so the escrow forgot the try, and no book had it. But it had first told the restored ledger to use up the key.
- **Fix:** Only a refund that can still be told asks that of a ledger with no hold.
- **Test:** `a_second_restore_frees_no_id_that_was_refunded_during_the_first`, in `bank_rules.rs`.
- **Cost:** None.
- **What is left:** A ledger that holds or declines such a try uses up its key by itself. Keeping the try for the book would need a note of which ledgers did, for which a part's byte has no room.
