# A reference from a sound giver arrived broken when an earlier giver lost its disk
- **Found by:** the independent test of the core (case core/60; row 2.4).
- **How it showed:** The taker got `NoSuchObject`, and the home had collected the object.
- **Cause:** A second giver was released at once because the import had a row, though the home had not answered its claim.
- **Fix:** While any claim to that home is unanswered, the taker claims again for each giver. For the loss of a
  reference's only giver, see only-giver-lost-its-disk.md.
- **Test:** `a_second_giver_holds_an_object_until_its_home_has_answered_the_taker` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** Two more entries for a repeated handoff while claims are in flight.
