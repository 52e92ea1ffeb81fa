# At a follower, the check before a key's withdrawal overlooked the first copy
- **Found by:** the independent test of the fixes.
- **How it showed:** The key that two of three copies used was withdrawn, and none served.
- **Cause:** A copy numbered its notices from the settings of its start. One that had begun as the only copy gave no number until a restart, so the others never learned its key.
- **Fix:** It takes the number from the present list of copies.
- **Cost:** None.
- **Test:** `a_copy_that_began_as_the_only_one_is_counted_among_those_that_use_a_key` in crates/cli/tests/commands/thefts.rs. It was seen to fail without the fix.
