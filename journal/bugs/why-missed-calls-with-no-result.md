# `why` found no open call for a settlement that still waited on a peer
- **Found by:** the independent test of the operator's tools (case operator/13; row 2.9).
- **How it showed:** A settlement that was answered at its decision, and not yet applied, was "No open call".
- **Cause:** The search walked pending promises, so it missed a suspended call that owes no result: a one-way send, or one that
  has trapped.
- **Fix:** `why` also searches the suspended calls, and shows what each waits on. When it finds none, it says only what it looked
  at.
- **Test:** `why_finds_a_settlement_that_was_answered_at_its_decision_and_still_waits` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** One more admin command.
