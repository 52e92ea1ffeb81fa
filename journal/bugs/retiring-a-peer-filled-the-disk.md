# Retiring the peer whose long messages had filled the disk used up the last of it
- **Found by:** the independent test of the fixes to the core (case core/261; row 3.1).
- **How it showed:** after `peer retire` no checkpoint fitted, and the kernel stalled for good.
- **Cause:** dead letters were not counted towards a step's bytes, so a whole outbox was copied in one record. And each answer that was
  owed to the ended pair kept its own copy of the value until the sweep came.
- **Fix:** they are counted, and such an answer is forgotten as it settles.
- **Test:** `retiring_the_peer_that_is_owed_the_copies_makes_no_more` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** None.
