# A call that had sent a list to many could not resume

- **Found by:** the independent test of the Rust SDK (sdk/10).
- **How it showed:** Every list was applied, and then the call and each retry ran out of fuel.
- **Cause:** A replay wrote and checked every argument again, but earned no fuel by sending it.
- **Fix:** A replay checks no arguments, and shows each to the host, which [gives it the fuel](replay-passed-over-later-arguments.md) that sending did.
- **Cost:** One call to the host for each replayed send. All that one call sends must fit in what a crank can earn.
- **Test:** `a_replay_has_the_fuel_to_write_again_all_that_its_call_has_sent` in crates/vats/tests/modules.rs. It failed without the fix.
