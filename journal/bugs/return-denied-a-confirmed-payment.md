# A payee's bank denied a payment that its payer had been told was made

- **Found by:** the first run of `workloads/faults-by-name.toml`, once in 39,818 calls.
- **How it showed:** A repeat of `pay` answered `committed` while the payee's bank was cut off from the hub. A second later that bank
  answered `return_payment` with `no_payment`, which says not to repeat it.
- **Cause:** A repeat gives the escrow's decision, and does not wait for the ledgers. The return looked only at the statement, and the
  credit was still on hold.
- **Fix:** With no line, the bank looks among its ledger's holds, and answers `under_way` if the credit is there. It then reads the
  statement again, since the hold may have ended meanwhile.
- **Cost:** Only for a return that finds no line: one call to the ledger, and a listing of its open holds if the account expects money.
- **Test:** `a_payment_that_its_payer_knows_as_paid_is_not_unknown_to_a_payee_that_was_cut_off` in
  vats/payments/tests/payments/returns.rs, which was seen to fail without the fix.
