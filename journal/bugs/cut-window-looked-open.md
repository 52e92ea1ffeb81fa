# A window that waited for the directory looked open, and stood still

- **Found by:** the independent test of banks (banks/11).
- **How it showed:** A member's position left out every later payment.
- **Cause:** Payments went to the next window from the cut on, but that was shown only once the close was recorded.
- **Fix:** In between, a reader waits up to 2 s, and then gets `under_way` for anything but closed windows.
- **Cost:** After a close that the directory lacks, no open position can be read.
- **Test:** `a_window_that_has_been_cut_is_not_shown_as_open` in vats/payments/tests/payments/windows.rs, which was
  seen to fail without the fix.
