# A key was switched though a copy had not saved it
- **Found by:** a test of the fix in unsaved-roster-was-never-retried.md (case operator/207).
- **How it showed:** The disk that held a copy's roster was full, and its store's was not. It crashed after a rotation, and refused both others.
- **Cause:** `key switch` took a copy that was not sick to have saved the next key.
- **Fix:** Each copy tells the others which of the kernel's keys it would admit after a restart. `key switch` waits up to 5 s for each
  to name the next key, and otherwise refuses. A copy of 0.4.0 does not say, and is not waited for.
- **Test:** `a_key_is_not_switched_until_every_copy_has_saved_it` in crates/cli/tests/commands/roster.rs.
- **Cost:** One more notice from each copy for each change, and the field `saved_keys` in `copies status --json`.
