# A ledger that lacked the paying account confirmed a refund

- **How it showed:** An escrow with a `split` paid an ID from the upper range. One without it sent the repeat to the lower ledger, which declined it as `no_account`, and the escrow said "refunded".
- **Cause:** Any ledger that was sent a debit counted as the owner of its key.
- **Fix:** A ledger refuses a debit of an account that it lacks, at a reserve and at a late refund. The model has this as `RefundNeedsTheAccount`, and fails without it.
- **An escrow of 0.5** refunds on any one ledger's word. So once a ledger has met an upgraded escrow, it declines such a one only as the key's owner, and otherwise gives the refusal that leaves the ID unused.
- **Not cured:** such an escrow that hears from no ledger. Its code is released, and no message reaches it. A ledger could refuse every upgraded escrow while one of 0.5 is connected, but that ends rolling upgrades.
- **Tests:** `an_escrow_that_lacks_a_split_calls_no_id_of_that_range_refunded`, `no_ledgers_answer_makes_an_escrow_of_0_5_call_refunded_what_an_upgraded_one_paid`
