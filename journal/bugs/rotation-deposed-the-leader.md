# Rotating three copies' key deposed their leader
- **Found by:** the independent test of membership (members/13).
- **How it showed:** The withdrawal of the old key caused an election, and an open call failed.
- **Cause:** Connections kept the old key until the withdrawal ended them all at once.
- **Fix:** When either end switches its key, a new connection takes over before the old one closes.
- **Cost:** None.
- **Test:** `a_rotation_ends_no_link_between_copies_and_a_backup_opens_with_the_key_of_one_that_is_away` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix.
