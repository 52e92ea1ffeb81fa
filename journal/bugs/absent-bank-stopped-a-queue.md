# One absent bank stopped a whole queue
- **Found by:** the independent test of clients' records.
- **How it showed:** A funded payment to west expired behind one to south, which was down.
- **Cause:** There were two. After a minute's silence the escrow refuses south's legs as `OutboxFull`, which the hub passed on as its own `unavailable`. Within that minute, the errand waited for each offer's whole timeout.
- **Fix:** The hub calls a full link `ledger_unavailable`. An offer is a call of its own, and the errand passes one that is still on hold after 2 s. For the rest of that pass it offers nothing more to that ledger, and keeps those orders' funds back.
- **Cost:** One more local call for each offer.
- **Test:** `a_bank_that_has_gone_silent_holds_up_no_payment_to_another` in vats/payments/tests/payments/queues.rs, which failed before the fix.
