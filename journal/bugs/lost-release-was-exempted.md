# An offer that was released under a fast clock was paid after a restore
- **Found by:** reading the fix of E30.
- **How it showed:** A bank of 3ff6ef27 released an offer under a fast clock, and was restored and upgraded. The offer came again, a late verdict accepted it, and its key had a second end.
- **Cause:** The bank exempted from its ledger's floor each offer that was new to it.
- **Fix:** It exempts none that it may have lost.
- **Test:** `an_offer_that_an_earlier_bank_released_under_a_fast_clock_is_not_paid_once_that_is_lost`, in `identities.rs`.
- **Cost:** A bank whose ledger 3ff6ef27 has shut, and which is then restored, is paid nothing with details for 65 minutes.
