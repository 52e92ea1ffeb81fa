# `apply` did not enrol a member's ledger at its governors' directory

- **Cause:** With governors a member's file lists only itself, and the directory was looked for only in the file. So after a restore the ledger could not have reopened by itself.
- **Fix:** The default is the charter's directory, as it is for `join`.
- **Test:** `a_newcomer_is_admitted_joins_and_is_enrolled_by_a_network_file_that_lists_only_itself`.
