# When `send_failed` or `on_broken` returned an error, nothing was logged
- **Found by:** a later independent test of vats (case vats/78).
- **How it showed:** both cranks were rolled back, and no log had the error or the notice.
- **Cause:** the kernel dropped the error as if the vat's log had it, but only traps were logged.
- **Fix:** the vat's log gets an error with the hook's failure and the whole notice. The hook is not run again: like any crank, it has had its delivery.
- **Test:** `a_notice_whose_hook_fails_is_in_the_log` in crates/kernel/tests/reruns.rs.
- **Cost:** None.
