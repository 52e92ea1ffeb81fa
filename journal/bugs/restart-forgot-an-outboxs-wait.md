# Each restart or change of leader let expiring calls pile up for another whole span
- **Found by:** the independent test of scale (case scale/08; row 3.3).
- **How it showed:** with a ledger cut off for good, each hand-over added 5,000 settlements that could only time out.
- **Cause:** so as not to blame the peer for the kernel's own downtime, an entry's wait was capped at the time since the boot.
- **Fix:** only the last downtime is taken off the wait.
- **Test:** `a_restart_forgets_none_of_a_wait_and_adds_none_of_its_own_time` in lab/sim/tests/scenarios/expiry.rs.
- **Cost:** None.
