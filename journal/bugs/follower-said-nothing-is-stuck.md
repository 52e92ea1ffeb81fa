# A follower said "Nothing is stuck" of a fenced kernel
- **Found by:** the independent test of the operator's tools (case operator/14; row 2.9).
- **How it showed:** `status` and `check` gave the all-clear at two copies of three, whatever was wrong at the leader.
- **Cause:** An empty list of problems was taken for a verdict on the kernel, though a follower runs none.
- **Fix:** Both say which copy to ask, and give the all-clear only where the kernel answered. `check` still exits with 0 at a
  sound follower, since a monitor checks every copy.
- **Test:** `a_follower_speaks_only_for_itself` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** At a follower, `check` no longer prints "OK".
