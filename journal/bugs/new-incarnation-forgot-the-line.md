# A new incarnation forgot what was learnt of a line
- **Found by:** the independent test of the core.
- **How it showed:** A limit of 47 MB became 4 GiB, and the next backlog took 110 s.
- **Cause:** Limits are kept for a pair of incarnations.
- **Fix:** A new pair takes those of the last one with that peer.
- **Cost:** A member that is restored on a faster machine keeps its old limits until it has shown more.
- **Test:** `a_line_stays_measured_through_a_new_incarnation_at_either_end` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
