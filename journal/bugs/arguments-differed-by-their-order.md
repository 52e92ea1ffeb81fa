# A vat's arguments differed by the order of their fields
- **Found by:** the independent test of the operator's tools (operator/11), and that of admitted faults (admitted/35).
- **How it showed:** `apply` never accepted an upgrade with the file's own arguments, and a repeated upgrade ran its hook again. It was also silent about a reference that it could not check.
- **Cause:** Arguments were hashed as they were spelt. A missing `drift_of_` counted as no change.
- **Fix:** They are hashed in the form that idempotency keys use; an older hash still matches its own spelling. `apply` names each reference that it cannot check. It can do no more, since only a vat's code knows what its reference allows.
- **Cost:** A copy that still runs 0.6 takes arguments that 0.7 recorded for other ones.
- **Test:** `arguments_match_in_any_order_and_a_reference_that_cannot_be_checked_is_named` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
