# A settlement of five ledgers was left half applied
- **Found by:** the independent test of admitted limits (admitted/33), and the test of suspicions (suspicions/14).
- **How it showed:** Two lost disks undid the debit and left three credits. With the terms lost, the escrow also freed a hold of a try that it knew to
  have committed.
- **Cause:** Only two ledgers kept the terms, one of them beside the escrow. Each ledger's row of a try with no terms was judged alone.
- **Fix:** Up to 16 ledgers keep the terms, and at least four, at as many other kernels as there are. A try's rows are judged together.
- **Cost:** Up to 16 copies of the terms, and 4,000 legs in all.
- **Test:** `any_one_ledger_of_a_wide_settlement_gives_it_back_to_all` and `a_hold_whose_terms_are_lost_is_committed_if_another_ledger_has_that_end`
  in vats/settlement/tests/settlement/beside.rs, which failed before the fix.
