# A restart made a rumour fail calls by name, as `state_lost`
- **Found by:** simulator seed 3710001860.
- **How it showed:** A call to a sound member was in doubt, though it had never left and no one had lost anything.
- **Cause:** It waited for a first link, in the stream of an incarnation that a liar had named. Its kernel then restarted, which did two things.
  Every waiting entry was taken to have left, in case the disk had been rolled back. And the kernel forgot that the stream had calls by name, so none was [moved](rumour-failed-calls-by-name.md).
- **Fix:** Only a single copy, or a restored store, doubts what waits for an incarnation that it has never met. A boot works out which streams may have calls by name.
  The seed then showed a third way: the member's own first call was answered before the rumour had been refuted, and that answer got ahead of them. Its calls now wait for that one round trip.
- **Wrong guess:** Lifting the doubt alone made the seed pass, but only turned "in doubt" into "did not run". The scenario showed that.
- **Left:** A single copy cannot know that a lost history did not meet the named incarnation, so its call is still in doubt. A call that carries a promise which has since settled and gone is still not moved,
  and fails as "did not run". That seed went on to meet this too. Both have expected failures.
- **Test:** `with_copies_a_call_by_name_waits_beside_an_old_reference_through_a_restart` in lab/sim/tests/scenarios/grants.rs, and
  `the_first_calls_of_two_members_cross_though_each_has_heard_of_a_forged_incarnation_of_the_other` in nonsense.rs. Each was seen to fail without its fix.
