# A return of an exchanged payment paid the exchanging bank

- **Found by:** the independent test of clients and shipped vats.
- **How it showed:** The customer, who had paid dollars, got nothing back.
- **Cause:** A line's payer is the only one in its own currency.
- **Fix:** If the settlement had four legs or more, a return needs its `payer`. Taking the payer out of such lines would
  also hide it from hooks and statements.
- **Cost:** A settlement of one payer and three or more payees needs it too. Lines that a bank of 0.6 read are not
  marked.
- **Test:** `an_exchanged_payment_is_returned_only_to_a_payer_that_is_named` in
  vats/payments/tests/payments/returns.rs, which was seen to fail without the fix.
