# After a lost directory, `restore --archive` took a rehearsal's history
- **Found by:** the independent test of the operator's tools.
- **How it showed:** It exited with 0, with 5 of 505 confirmed calls.
- **Cause:** A directory that knew of no incarnation asked nothing.
- **Fix:** It counts as knowing only the archive's first.
- **Cost:** It needs `--stream` while the archive has two incarnations.
- **Test:** `a_rehearsal_in_another_directory_is_not_restored_unasked` in crates/cli/tests/commands/archive.rs, seen to fail without the fix.
