# Accounts, shifts and mandates that were answered vanished, and a shift ran twice
- **Found by:** the independent test of admitted limits (admitted/06 and 07).
- **How it showed:** With the directory down they succeeded, and a restore undid them. A shift that was repeated under its idempotency key after a
  restore added twice.
- **Cause:** They did not wait for the directory. A shift with no `id` drew one at random.
- **Fix:** They wait, as do `renew_mandate` and `keep_for`. A shift needs its `id`.
- **Cost:** A round trip to the directory each, and an error to repeat while it is away.
- **Test:** `no_change_is_answered_before_the_directory_has_it` in vats/settlement/tests/settlement/gate.rs, which failed before the fix.
