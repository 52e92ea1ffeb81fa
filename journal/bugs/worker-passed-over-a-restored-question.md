# A running worker never answered a question that a restore had opened again
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** The asker waited until its deadline.
- **Cause:** A finished task counted as under way for as long as every listing had its question.
- **Fix:** Finished tasks are forgotten before each listing.
- **Cost:** None.
- **Test:** `a_question_that_a_restore_opens_again_is_posted_again` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
