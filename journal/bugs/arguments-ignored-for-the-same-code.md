# A deploy or upgrade ignored its arguments, and said that it had worked

- **Found by:** the independent test of operators' tools (cases operator/04, operator/82; row 1.11).
- **How it showed:** A ledger got no currency, so euros settled against yen. A replacement escrow never got the lost one's name, and paid an ID twice.
- **Cause:** Both commands took equal code for a repeat of themselves.
- **Fix:** A hash of the arguments is stored. An upgrade with other arguments runs, and a deploy with other arguments fails. A vat that 0.4.0 or earlier deployed has no hash, so a second deploy of it is still not compared. At first the refusal stopped all of `apply`, even after an upgrade had given the vat those arguments (cases operator/40, operator/42; `a_vat_with_other_arguments_is_reported_and_does_not_hold_up_the_references`).
- **Test:** `arguments_for_code_that_a_vat_already_has_are_used_or_refused` in crates/cli/tests/commands/upgrade.rs.
- **Cost:** A table in row format 4.
