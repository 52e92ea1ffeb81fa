# An escrow listed its repeat of another's payment twice
- **Found by:** an independent test.
- **How it showed:** A dated ID was paid at one escrow, and repeated at a second before and after that one's `prune`. The second's `outcomes` had it twice. No money moved twice.
- **Cause:** A repeat that may have been forgotten went unlisted only if this escrow had made the payment.
- **Fix:** It goes unlisted whoever made it.
- **Test:** `a_forgotten_repeat_of_another_escrows_payment_is_not_listed_again`, in `escrow_rules.rs`.
- **Cost:** A first repeat of another escrow's ID is not listed either, if it is dated before IDs that this one has forgotten.
