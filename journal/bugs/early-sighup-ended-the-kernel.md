# A SIGHUP just after the start ended the kernel
- **Found by:** the follow-up of the testers' leads (case leads/40; row 4.3).
- **How it showed:** A kernel that got SIGHUP 1 to 10 ms after its start died, and systemd counts that as a clean exit.
- **Cause:** The handler was installed after the store, the roster and the compiler had been opened.
- **Fix:** It is installed before any file is read, and an early signal causes a reload once the kernel is up. No program can
  catch one that comes while it is still being loaded, so the systemd unit restarts it after that.
- **Left:** That time. Under `strace`, half or more of it passes before `main`, so an earlier handler would only shorten it. Only a parent can close it, by blocking or ignoring the signal.
- **Test:** `a_sighup_while_it_reads_its_files_does_not_end_it` in crates/cli/tests/node/starting.rs.
- **Cost:** None.
