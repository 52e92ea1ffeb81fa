# A take-over that did not fit its method destroyed each suspended call

- **Found by:** the independent test of the Rust SDK (sdk/02).
- **How it showed:** With an argument missing, calls vanished with their money held. With a wrong name, the old code
  went on.
- **Cause:** The kernel took `BadArguments` for the call's own failure, and `NoSuchMethod` for declining it.
- **Fix:** The kernel makes both a trap, so modules that are already built are cured too. Declining has always had an
  empty message.
- **Cost:** None.
- **Test:** `a_restart_that_does_not_fit_its_method_is_a_trap` in crates/testkit/tests/sdk/kept.rs. It failed without
  the fix.
