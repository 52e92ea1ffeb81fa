# A start that was fenced at once made a restore give an empty kernel
- **Found by:** the independent test of operators' tools (operator/05).
- **How it showed:** A directory that was kept from before the first run started, was fenced, and had by then written a stream of a later incarnation.
- **Cause:** Sending began before the muster and never stopped, and any later incarnation replaced the earlier.
- **Fix:** A store sends only after the muster, and only while it runs. An incarnation that takes itself for the first replaces none, so `restore` asks.
- **Cost:** After a single copy's start the archive begins up to a second later, in which nothing is confirmed.
- **Test:** `a_kernel_that_takes_itself_for_new_does_not_replace_the_history_that_it_finds` in crates/archive/src/tests/faults.rs, and `a_store_sends_nothing_while_it_waits_for_its_members_or_once_they_have_fenced_it` in crates/cli/tests/commands/archive.rs. Both were seen to fail without the fix.
