# `apply` succeeded while a dropped mandate still worked

- **How it showed:** A file's mandate was revoked and renewed by hand, and then left the file. `apply` exited with 0, and the mandate went on debiting.
- **Cause:** `apply` knew the mandate by its first object, which was dead.
- **Fix:** It asks the vat for a dead object's `successor_of`, and takes that back too. If the vat cannot tell, as for a revocation under 0.5, it waits.
- **Test:** `a_mandate_that_was_renewed_by_hand_is_revoked_when_it_leaves_the_file`
