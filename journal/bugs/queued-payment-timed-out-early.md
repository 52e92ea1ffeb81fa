# A queued payment was refunded long before its deadline
- **Found by:** reading the escrow.
- **How it showed:** Its payee's bank, or the hub, was silent for 60 s after it had left. It ended as `timed_out`, with its ID used up.
- **Cause:** Each offer is a settlement with a timeout of 60 s, and every timeout was a refund.
- **Fix:** A try that `may_wait` is dropped at its timeout, unless it is a deal. Its client gets `ledger_unavailable` once its payers are free, since an ID that waited for the absent payee could be neither cancelled nor expired.
- **Why not the deadline as its timeout:** Its hold would last as long as the outage, and keep its funds from payments to other banks, whatever their priority.
- **Why not a new term:** A hub would then need its escrow upgraded first, and a payroll's row gains too: a refund of that is final for its payee.
- **Cost:** A program that gives `may_wait` gets an error to repeat where it got a refund. A silent hook is asked again each minute.
- **Test:** `a_queued_payment_that_has_left_outlasts_an_outage_at_any_step` in vats/payments/tests/payments/queues.rs, one step of which was an expected failure. The search of a try's whole life covers such tries too.
