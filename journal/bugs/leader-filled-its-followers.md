# A leader with more room than its followers filled their reserves
- **Found by:** the independent test of copies (copies/01).
- **How it showed:** Nothing was refused, the followers ran out of space, and the backlog never drained.
- **Cause:** The leader looked only at its own disk.
- **Fix:** It refuses new work while commits need a follower whose disk is full.
- **Cost:** None.
- **Test:** `a_leader_refuses_new_work_while_too_few_followers_have_room` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
