# A reference that is on its way dies when its home retires its only giver (open)

- **Found by:** reading the fix in only-giver-lost-its-disk.md, and then a scenario.
- **How it shows:** the giver's link to the taker is cut, with the handoff in its outbox. The home retires the giver, the taker answers that it has no
  claim to make, and the object is collected. When the link returns, the reference arrives as `NoSuchObject`.
- **Why it is left:** to the home and the taker, a giver that is cut off from both is the same as one that is gone for good, whose holds must be collected.
  Only the taker's retiring it too tells them apart. A home could wait for that at every member, but its question would have to name the giver, and one
  member that never retires it would keep all that it held for ever. That was not built.
- **Test:** `known_issue_a_reference_that_is_on_its_way_dies_when_its_home_retires_its_only_giver` in lab/sim/tests/scenarios/handoff.rs.
