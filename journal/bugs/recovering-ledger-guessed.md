# A recovering ledger gave guesses to its bank and to `apply`
- **Found by:** reading each method of its root.
- **How it showed:** Before it had its log or its books, it said that there was no such account, hold, escrow or acceptance. Its own refusal had no code, so callers took that for final.
- **Cause:** Each method had to remember its own check.
- **Fix:** Each question fails with `ledger_unavailable` until the ledger has what the answer needs. The test fails for any method of the root that it does not know.
- **Test:** `a_recovering_ledger_answers_no_question_with_a_guess` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** Those calls wait for the recovery.
