# A reference arrived broken, and its object was deleted, when its only giver lost its disk
- **Found by:** review of the fix for core/60 (case core/91; row 2.4).
- **How it showed:** The taker got `NoSuchObject`, though neither it nor the home had lost anything.
- **Cause:** A kernel let go of an ended peer's exports and pins at once, while claims that rested on them were on their way.
- **Fix:** They are kept until every member has said that its claims so far are answered. No clock is trusted. One round was not enough
  (case core/203): a taker could hand the object to a member that had answered, and be lost too. So the same incarnations must answer
  twice in a row. Leaving the roster at first excused a member (case core/204); only retirement does. A taker that the home has never
  met, and that is off its roster when the asking begins or the home restarts, is not known to it. A message that the
  taker first receives after it has said so, from a retired or superseded process that still runs, is not covered: that
  process has no holds to give.
- **Test:** `a_reference_outlives_its_only_givers_disk_and_is_collected_afterwards`,
  `a_reference_outlives_the_disks_of_two_givers_in_a_row` and
  `a_reference_outlives_its_givers_disk_while_its_taker_is_off_the_homes_roster` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** A kernel that loses a peer which held something dials every member once. One that is away, and is not retired, delays
  the collection of those objects.
