# `apply` left references as they were first made, or could not make them again
- **Found by:** the independent tests of the operator's tools (cases operator/07, operator/08, operator/83, leads/26 and leads/48;
  rows 2.7, 2.9 and 4.3).
- **How it showed:** It said "Nothing to change" of a mandate that the file had narrowed, and of a teller whose mandate had
  broken. After one mistake in the arguments it failed with `KeyReused` for a day. After a restore it renewed a revoked mandate.
  After an upgrade of the program it stopped at the first `example:` vat.
- **Cause:** The only record of a reference was its `.ref` file, which does not say what made it, and neither fails over nor goes
  back with the store. Each call had one fixed key.
- **Fix:** The store records, for each reference, its object, the call that made it, and any call under way with its key. `apply`
  calls again when the call differs or the object has broken, but never if it was revoked, and writes the file from the record. A
  `.ref` with no record is left for the operator to delete or `--adopt`, since either guess could leave a mandate with too much
  power. A vat with other code is named, and the rest goes on. A record beside the files would have been wrong after a failover.
- **Test:** the three in crates/cli/tests/commands/reapply.rs.
- **Cost:** A new table in row format 4, two admin commands, and one `apply --adopt` after the upgrade.
