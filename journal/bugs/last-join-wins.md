# A ledger used another mandate than its escrow reported
- **Found by:** the independent tests of money and of suspicions (money/04, suspicions/16).
- **How it showed:** A client's `payee`, or a `connect` that failed, replaced the operator's mandate.
- **Cause:** A ledger goes by the last `join`, whatever becomes of that call.
- **Fix:** The escrow notes the last mandate shown under each name. Only that call may succeed, and if it fails the name is disconnected. `payee` shows none for a name that is connected or being connected, and checks its rights after each wait.
- **Cost:** A failed change of mandate stops payments there until it is repeated.
- **Test:** `a_clients_payee_never_replaces_the_operators_mandate` and `a_connect_that_fails_gives_no_teller_the_new_mandate`. It was seen to fail without the fix.
