# The first `apply` after an upgrade undid a change by hand
- **Found by:** the independent test of the operator's tools.
- **How it showed:** An address that `member set` had given was put back, with exit 0.
- **Cause:** With no `applied.toml`, as after 0.6 or a lost directory, nothing counted as made by hand.
- **Fix:** Everything then does, if the kernel has run.
- **Cost:** That one `apply` also asks about a name, address or port that the file has changed.
- **Test:** `a_kernel_that_has_run_with_no_note_of_the_last_file_has_no_address_changed_unasked` in crates/cli/tests/commands/network_file.rs, seen to fail without the fix.
