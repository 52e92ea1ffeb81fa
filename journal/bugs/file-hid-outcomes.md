# A file counted nothing while one bank was away
- **Found by:** the review of admitted limits (admitted/29).
- **How it showed:** 180 of 200 items were paid, and `file` said 0.
- **Cause:** A chunk waited for all its items' answers.
- **Fix:** It looks at growing intervals, and after 3 s counts an outcome that is not yet applied.
- **Cost:** `done` no longer means applied.
- **Test:** `a_file_counts_its_outcomes_while_a_payees_ledger_is_away`. It was seen to fail without the fix.
