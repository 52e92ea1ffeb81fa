# An ID with 16 hex digits barred a deal
- **Found by:** the review of admitted limits (admitted/34).
- **How it showed:** The deal was refused as paid by an older arbiter.
- **Cause:** Every ledger took that form for one of 0.5.
- **Fix:** Only a ledger that ran before 0.6 does.
- **Cost:** An arbiter of 0.5 must be upgraded before newer ledgers are.
- **Test:** `a_ledger_that_never_ran_0_5_takes_no_id_for_an_earlier_arbiters`. It was seen to fail without the fix.
