# A bank's revoked reader got later notices

- **Found by:** the independent test of banks (banks/06).
- **How it showed:** A `follow` that was waiting returned a request from after the revocation.
- **Cause:** It was checked only before it waited.
- **Fix:** One wrapper checks a reader before and after each method, and another does so for a hub's members.
- **Cost:** None.
- **Test:** `a_reader_that_is_revoked_while_it_waits_is_told_nothing` in vats/payments/tests/payments/accounts.rs,
  which was seen to fail without the fix.
