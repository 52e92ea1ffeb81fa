# What 0.4.0 had made was taken for new, or for the same
- **Found by:** the independent test of the operator's tools (cases operator/41 and operator/43).
- **How it showed:** After an upgrade, `apply` at a copy that lacked the `.ref` renewed a revoked mandate. A deploy with other
  arguments passed for a repeat.
- **Cause:** 0.4.0 recorded neither calls nor arguments, and the lack of a record was read as "never made" and as "equal".
- **Fix:** It is read as "unknown" at any vat that an earlier release deployed. `apply` makes a reference there only with
  `--make NAME`. A deploy with arguments fails, unless `apply --adopt` has recorded them.
- **Test:** `what_a_stored_vat_was_given_is_not_guessed_at` in crates/cli/tests/commands/fixtures.rs.
- **Cost:** One flag and one admin command. Each new reference of such a vat needs `--make`.
