# A store that was known to be behind was backed up with no word
- **Found by:** an independent test of operators' tools.
- **How it showed:** A nightly job at the source of a finished move succeeded, and its file lacked all later work. So did one of a fenced store.
- **Cause:** `backup` looked at neither.
- **Fix:** It refuses both.
- **Cost:** A stopped kernel's backup replays its log first.
- **Test:** `a_store_that_is_known_to_be_behind_is_not_backed_up` in crates/cli/tests/node/moving.rs. It was seen to fail without the fix.
