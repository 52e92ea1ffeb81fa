# A bank's follower and its statement skipped pruned rows

- **Found by:** the independent tests of banks and of reports (banks/12, reports/15).
- **How it showed:** An export lacked 2,000 lines, and exited with 0.
- **Cause:** No cursor was compared with what had been pruned.
- **Fix:** It is refused as `too_old`.
- **Cost:** None.
- **Test:** `a_cursor_from_before_a_prune_is_refused` in vats/payments/tests/payments/accounts.rs, which was seen to
  fail without the fix.
