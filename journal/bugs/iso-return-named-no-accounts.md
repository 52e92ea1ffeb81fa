# A pacs.004 with no `RtrChain` named no accounts
- **Found by:** cases iso20022/04 and user/09, and an independent test.
- **How it showed:** Its offer had `NOTPROVIDED` for both holders, so the example core declined it. A return of a return carried the first return's pacs.004, which its own writer was then offered.
- **Cause:** The worker read only `RtrChain`. The bank copied `data` from any first payment.
- **Fix:** What `RtrChain` leaves out comes from the first payment, turned round, or else from `OrgnlTxRef`. A return's `data` is not copied.
- **Test:** `a_return_has_the_first_payments_holders_turned_round_unless_it_names_others` in crates/iso20022/src/tests.rs; `a_return_of_a_return_does_not_carry_that_ones_data` in vats/payments/tests/payments/core_rules.rs.
- **Cost:** An earlier worker at the first payer's bank [declined such a return](iso-return-rejected-by-an-earlier-worker.md).
