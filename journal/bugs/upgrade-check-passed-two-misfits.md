# The upgrade check let a dropped property return, and a class leave its parent

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A dropped PIN was returned. Every write to a root trapped.
- **Cause:** The check stopped at a union's first variant that fitted, and ignored a field's subclasses.
- **Fix:** It tries each variant that would fit a value with what was dropped from it, and each class that a place may
  hold.
- **Cost:** None.
- **Test:** `an_upgrade_that_does_not_fit_what_is_stored_is_refused` and
  `a_class_cannot_leave_a_parent_as_which_it_may_be_stored` in crates/typescript/tests/typescript/upgrades.rs. They
  failed without the fix.
