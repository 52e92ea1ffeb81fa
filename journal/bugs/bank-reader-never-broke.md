# `apply` said that a bank's revoked reader still worked

- **Found by:** the independent test by a new user (user/30).
- **How it showed:** It exited with 3 each time.
- **Cause:** A bank's or a hub's `revoke_given` only made the reader's methods throw.
- **Fix:** It also breaks the reference.
- **Cost:** None.
- **Test:** `a_revoked_reader_breaks` in vats/payments/tests/payments/accounts.rs, which was seen to fail without
  the fix.
