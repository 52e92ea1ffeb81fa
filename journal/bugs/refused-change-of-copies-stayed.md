# A change of copies that could not work was left in kernel.toml
- **Found by:** the independent test of the operator's tools (cases operator/11 and operator/86; row 3.8).
- **How it showed:** After a failed `copies set` no key could be withdrawn, and the kernel did not start again. `apply`
  replaced two copies at once, which stopped the kernel.
- **Cause:** The file was saved before the kernel judged it, a reload gave up on the roster too, and only `copies set`
  counted the copies that stay.
- **Fix:** Both commands put the file back if the kernel refuses it. A reload takes in the roster regardless. One check
  of a change serves both commands and the reload.
- **Test:** `a_change_of_copies_that_is_refused_changes_nothing` in crates/cli/tests/commands/lives.rs.
- **Cost:** None.
