# A missing `sync_file_range` was taken for a failed disk
- **Found by:** the independent test of leads (case leads/35; row 3.11).
- **How it showed:** the kernel booted without end in a sandbox that lacks the call.
- **Cause:** every error of a call that only paces was passed on.
- **Fix:** the errors that mean "unsupported" or "forbidden" are ignored. They report no write, so the next sync still
  would.
- **Test:** `a_disk_that_cannot_pace_its_writes_has_not_failed` in crates/cli/tests/node/odd_machines.rs.
- **Cost:** None.
