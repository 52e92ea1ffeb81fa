# A pruned payment was unknown, or had a repeat's terms
- **Found by:** independent tests, and reading.
- **How it showed:** A refunded ID was repeated on other terms after a prune, and the bank showed those as the refund's. `payment` gave `null` for a paid ID that was pruned. A paid request that 0.6 had lost and pruned was `id_used`.
- **Cause:** The ledger keeps only that an ID has ended, and the bank filled the rest in from the call.
- **Fix:** Each is an error that says how the ID ended, and shows no terms. A cancellation no longer calls an ID refunded that is too old to tell.
- **Cost:** None.
- **Test:** `a_pruned_payment_shows_no_terms_and_is_not_called_unknown` and `such_a_request_is_called_paid_once_its_line_is_pruned`, which failed before the fix.
