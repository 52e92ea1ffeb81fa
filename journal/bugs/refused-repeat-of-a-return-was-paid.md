# A return was paid after its repeat had been refused for good
- **Found by:** an independent test (cases banks/01 and banks/02).
- **How it showed:** While a return was on hold, its bank was expelled, moved to a hub that lacked the payer, or pruned the first payment's line. A repeat got `not_allowed`, `no_bank` or `no_payment`, and the return then committed.
- **Cause:** What kept a part from being sent now was taken for the part's own fate.
- **Fix:** Any lasting error before the sending stands only if the part's ID is neither paid, held nor in doubt. A bank that has pruned says `too_old` of a payment that it lacks.
- **Test:** `no_repeat_says_that_nothing_was_returned_while_a_return_may_be_paid`, in `returns.rs`. Two tests that expected `no_payment` after a prune now expect `too_old`.
- **Cost:** One question to the ledger for such an error. After a bank's first prune, a mistyped ID is `too_old` too.
