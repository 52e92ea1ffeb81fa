# A try that had given back its keys was called refunded

- **Found by:** a [review of the money changes](../money-review.md), on real processes.
- **How it showed:** A payee's ledger was closed, so the escrow withdrew the payer's hold. A later decline of another paying leg made the answer "refunded", and a second escrow then committed the same 903 legs (1 try of 6). And `vat cancel` of such a try said "refunded" of an ID that a second escrow had paid.
- **Cause:** The escrow worked out afresh at each answer whether to drop the try, and a used-up key overruled a closed ledger. It counted a hold that it had withdrawn as a key.
- **Fix:** A leg that is put off allows no refund, whatever the others say.
- **Test:** `a_try_that_has_given_back_a_key_is_not_refunded_by_a_later_decline` and `nor_by_its_operator_once_another_escrow_has_paid_it` in vats/settlement/tests/settlement/elsewhere.rs.
- **Cost:** A payer who is short of funds gets an error while another ledger is closed, and "refunded" only on a repeat.
