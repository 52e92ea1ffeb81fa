# Beside a dead machine, one slow write restarted a refill
- **Found by:** the independent test of copies (copies/06).
- **How it showed:** The refill began about 70 times in a minute, and no call ran.
- **Cause:** The receiver answers nothing while it writes, so the leader lost its quorum and dropped the transfer.
- **Fix:** A leader waits 10 s for a copy that it is filling, unless its connection closes. Reads still need a round of heartbeats.
- **Cost:** If that copy is cut from the leader alone, an election can be as late.
- **Test:** `a_refill_that_commits_wait_for_outlasts_slow_writes_at_its_receiver` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
