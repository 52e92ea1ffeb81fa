# A restore undid `resolve`, and paid what `file` had called refused
- **Found by:** reading, and the independent test of ledgers (ledgers/09).
- **Cause:** Neither waited for the directory. `resolve` logged nothing for a hold from before 0.6.
- **Fix:** Both wait, and that is logged.
- **Cost:** While the directory lacks some of the log, `resolve` gives an error to repeat, and so does `file` for a file that has refusals.
- **Test:** `no_refusal_is_counted_in_an_answer_while_the_directory_lacks_it` and `no_one_waits_for_a_party_that_is_gone_and_its_holds_are_ended_by_hand`, which failed before the fix.
