# A key that the charter had never listed opened new backups after a new admission
- **Found by:** the independent test of membership (members/06).
- **How it showed:** A key from before the founding opened them, and so did any after `charter leave`.
- **Cause:** Only keys that the present charter had listed counted as replaced.
- **Fix:** After a new admission, only keys that the member has had since open new backups. `charter leave` keeps the list of the others in `roster.history`. If that file cannot be read, no earlier key does.
- **Cost:** None.
- **Test:** `a_replaced_key_opens_no_backup_though_the_charter_never_listed_it_or_has_been_left` in crates/cli/tests/commands/thefts.rs. It was seen to fail on 0.6.0.
