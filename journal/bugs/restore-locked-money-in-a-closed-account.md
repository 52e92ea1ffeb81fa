# A restore locked money in a closed account
- **Found by:** the check of clients' records (record/07).
- **How it showed:** The payment that had emptied the account was lost by all its parties, but the closure came back.
- **Cause:** The log outlasts the settlements that its acts relied on.
- **Fix:** Such an account is listed as a conflict, and may pay out what it has.
- **Cost:** None.
- **Test:** `money_that_a_restore_puts_back_in_a_closed_account_is_listed_and_can_be_paid_out` in vats/settlement/tests/settlement/gate.rs, which
  failed before the fix.
