# A third member's old or forged reference failed calls by name
- **Found by:** the independent tests of the core and of seeds (core/04, seeds/01).
- **How it showed:** Calls that waited for a first link got `PeerRestarted` or `NoSuchObject`, naming an incarnation that their kernel had never met.
- **Cause:** They share the stream of the first incarnation that anyone names, and ended with it.
- **Fix:** When another incarnation answers, those that cannot have left move to its pair, in order, with their expiries and pipelined calls (`peers/readdress.rs`).
- **Cost:** The kernel takes no other step while it moves them. Calls that wait through a restart for a forged incarnation of a member that was unmet are now `PeerRestarted` and in doubt, unless that member is in its first incarnation. No format changes.
- **Left:** A call still fails if its kernel restarted meanwhile, since a lost history may have sent it. So does one that a message in the live pair has overtaken, and one that carries a settled promise which is gone. Only the first has a test.
- **Test:** `a_forged_incarnation_fails_no_call_by_name_that_waits_for_a_first_link` and seeds/01 were seen to fail without the fix. `calls_by_name_that_wait_beside_an_old_reference_reach_the_incarnation_that_answers` and
  `a_caller_that_fails_while_it_moves_calls_by_name_runs_none_twice_and_reports_the_rest` were written with it. All are in lab/sim/tests/scenarios.
