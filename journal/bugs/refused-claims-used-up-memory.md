# A member that never echoed a marker grew a kernel's memory with each false claim
- **Found by:** the independent test of peers (case peers/10; row 3.9).
- **How it showed:** 10 million claims of nothing held 538 MiB.
- **Cause:** A comparison remembered every refused claim until its echo came.
- **Fix:** Past 65,536 the comparison is given up, and begins again when the echo comes.
- **Test:** `a_member_that_never_echoes_cannot_have_its_false_claims_remembered_without_end` in
  lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** None.
