# A call that had sent 20 MB ran out of fuel part-way
- **Found by:** the test of [the fix that has a replay compare every argument](replay-passed-over-later-arguments.md).
- **How it showed:** Some of a call's batches were applied, and then it and each retry ran out of fuel.
- **Cause:** What a replay wrote again counted against the 1,000 million that a crank may earn, as its new work did.
- **Fix:** It earns apart from that, as if the call had saved it, within the 8 MiB that a suspended call may have. So no crank can run longer than one could before.
- **Cost:** None.
- **Test:** `a_replay_has_the_fuel_to_write_again_all_that_its_call_has_sent` in crates/vats/tests/modules.rs now sends 48 MB. It was seen to fail without the fix.
- **Left:** A call of over about 100 MB. Two ways were weighed, and neither was built. Fuel for all that a call has sent would let one replay hold the kernel's thread for a minute, since a crank that sends much runs there. To compare each argument only in its first replay would bring back the wrong answer.
