# A screen declined what it had agreed to
- **Found by:** reading the screen.
- **How it showed:** An agreed exchange was refunded as `screened` once another ledger of its currency used the hook. If two did so already, `agree` succeeded though nothing could meet it, and barred a correction as other terms.
- **Cause:** A leg with no `ledger` was matched to one at each proposal, and not when it was agreed.
- **Fix:** `agree` keeps each leg with its ledger, as its memo did, and refuses a leg that could mean several.
- **Later:** An agreement that 0.7 stored takes its ledgers from its memo, which each proposal brings (`an_agreement_that_was_stored_with_no_ledger_goes_by_its_memo`). One of 0.6 has no memo until `agree` is repeated.
- **Test:** `an_agreement_stands_once_another_ledger_of_its_currency_is_screened` and `an_agreed_leg_cannot_be_paid_at_another_ledger_of_its_currency` in vats/payments/tests/payments/screening.rs, both seen to fail without the fix.
