# A replacement paid through a ledger that it had connected before `replace`
- **Found by:** the independent test of the money fixes (case money/584).
- **How it showed:** An escrow and its ledger were replaced at a kernel with a new ID. The ledger stayed open with its opening balances, and 100 became 200.
- **Cause:** `replace` kept the connections of the name that it dropped, so that ledger was never greeted by an heir.
- **Fix:** `replace` ends them. The greeting of `reconciled`, which renews them, closes a new ledger as that of `connect` does.
- **Test:** `a_ledger_that_was_connected_before_replace_takes_no_leg_until_it_is_reopened` in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** Each ledger needs another `connect`, or `reconciled`. Until then it raises no alarm of its own.
