# A payment with no funds got sound ones refunded

- **How it showed:** Its credit took up the payee's mandate until the payer's ledger had declined it. Its neighbours were refunded as `over_limit`. One near 2^63 did the same to an account, as `overflow`.
- **Cause:** Reserves leave together, so a hold does not show that its try is funded.
- **Fix:** Other tries' holds never cause a refund, only an error that says to repeat. A first reserve may fill half of what is left. Past that the ledger defers it, and once the other ledgers have agreed the escrow makes a second, firm try.
- **Turned down:** Asking the payer first costs every payment a round trip. Sending the same try's reserve again would put it after later ones, where a restored ledger does not look for it.
- **What a review then found:** A restored escrow may drop the first try, and get back the second. Its arbiter took the first refusal as final, and could not rule the deal. It now asks again.
- **Tests:** `a_large_deal_can_be_ruled_after_a_restore_from_any_step_of_its_opening`, `a_payment_with_no_funds_takes_up_neither_its_payees_limit_nor_its_account`, `a_sound_payment_or_deal_may_take_all_of_a_limit_whenever_its_condition_is_met`
