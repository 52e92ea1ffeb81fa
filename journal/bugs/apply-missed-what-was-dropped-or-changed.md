# `apply` said "Nothing to change" while a deleted or widened mandate debited
- **Found by:** a trial of 0.5.0 as a new network would use it (case operating: `deleted`, `drift` and `own`).
- **How it showed:** A mandate that had left the file, or was widened by hand, went on debiting. A restored escrow's own ledger was not connected again.
- **Cause:** `apply` looked only at the file's entries, and compared them only with its record of calls.
- **Fix:** It lists what it has given, and asks each vat for drift. See [the decision](../network-file.md).
- **Test:** crates/cli/tests/commands/dropped.rs.
- **Cost:** A row, four admin commands, and a read-only call for each reference at each apply. Scripts need `--yes` to drop a key or a member.
- **Still open:** A vat with no `drift_of_` method is believed to have left its references as they were.
