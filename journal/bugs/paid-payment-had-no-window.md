# A payment that was called committed had no window
- **Found by:** an independent test on real processes, which asked `window_of` straight after each commit.
- **How it showed:** About one answer in 500 was `null`, as for a payment that was never made. A moment later it had its window.
- **Cause:** A bank may read a payment's line before the escrow has heard any ledger confirm it. The escrow lists no outcome until then.
- **Fix:** If no hub has the ID, each looks among its escrow's unfinished settlements, and then all look again. One that is there gives `under_way`.
- **Cost:** An ID that is in no window costs a pass over those settlements.
- **Test:** `a_payment_that_its_payer_knows_as_paid_is_never_said_to_have_no_window` in vats/payments/tests/payments/windows.rs.
