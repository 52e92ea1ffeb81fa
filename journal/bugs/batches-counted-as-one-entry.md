# An outbox admitted three million settlements, which took three minutes
- **Found by:** the independent runs of the target sizes.
- **How it showed:** `bench backlog --load commits` ended in 183 s, with 1,497 MiB.
- **Cause:** A message for a hundred settlements was weighed only by its crank's fuel. And an outbox of 4,096 such messages passed for a short one.
- **Fix:** It counts as 10 entries for each row that its crank wrote. An outbox is short only if its bytes are few too, and even then is held to its own cost.
- **Cost:** 525,000 settlements fit behind a cut, in place of 3 million. They ended in 20 s.
- **Test:** `a_message_for_many_calls_counts_as_all_of_them` in lab/sim/tests/scenarios/backlogs.rs.
  Each test named here failed without the fix.
