# Giving a mandate again took back its revocation
- **Found by:** the check of leads (case leads/26; row 2.7).
- **How it showed:** `apply`, after a restore, made a revoked mandate work again.
- **Cause:** `mandate` cleared the revocation.
- **Fix:** It refuses a revoked name. Only `renew_mandate` takes a revocation back.
- **Test:** `a_revoked_mandate_fails_at_the_kernel_that_imported_it_and_its_holds_still_end` in
  vats/settlement/tests/settlement/authority.rs.
- **Cost:** One more method, and one more step for an operator who means to renew.
