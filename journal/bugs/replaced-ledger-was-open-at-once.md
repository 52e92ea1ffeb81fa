# A ledger that replaced a lost one took legs before its own were back
- **Found by:** the independent test of money (case money/150).
- **How it showed:** After the manual's `connect`, a payer spent its opening balance again, and `adjust` then failed.
- **Cause:** Only a restore closed a ledger, and a new one was open from its start.
- **Fix:** `connect` says whether the name was in use. A ledger that has never held anything, and does not know that escrow,
  then closes, unless its operator has called `reopen`.
- **Test:** `a_new_ledger_that_is_connected_in_anothers_place_is_closed_until_it_is_reopened` in
  vats/settlement/tests/settlement/closed.rs.
- **Cost:** `greet` has a third argument. Direct legs that come before the `connect` are still taken.
