# A restore took back an agreement

- **Found by:** the independent test of admitted limits (admitted/25).
- **How it showed:** The agreed settlement was refunded as `screened`.
- **Cause:** Only the hook's own store had the agreement.
- **Fix:** `agree` leaves it with each leg's ledger, as a memo in that ledger's log. The ledger gives it back with the
  proposal.
- **Cost:** `agree` waits for the directory, and needs ledgers of 0.7 that have this hook.
- **Test:** `an_agreement_outlasts_a_restore` in vats/payments/tests/payments/losses.rs, which was seen to fail
  without the fix.
