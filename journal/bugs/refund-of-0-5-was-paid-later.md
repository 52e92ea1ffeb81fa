# An ID that 0.5 had refunded was paid by a spare escrow
- **Found by:** the independent test of admitted limits (admitted/23).
- **How it showed:** The repeat committed, with every vat upgraded.
- **Cause:** A ledger of 0.5 kept no trace of a refund.
- **Fix:** An upgraded escrow sends those refunds to their payers' ledgers, with an alarm until they have them, and books have them too.
- **Cost:** One pass over the old records. A refund whose legs were pruned cannot be sent, since no one knows its accounts.
- **Test:** `no_escrow_pays_what_0_5_refunded_even_after_a_restore` in vats/settlement/tests/settlement/old_stores.rs, which failed before the fix.
