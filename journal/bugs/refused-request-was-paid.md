# A request that had been refused was paid, and its ID twice
- **Found by:** an independent test (case banks/03).
- **How it showed:** While a request was on its way, its repeat got `no_bank` or `not_allowed`, which freed the ID. Another payer was asked under it, and both paid.
- **Cause:** An earlier presenting counted as in doubt only once it had failed.
- **Fix:** It counts from when it leaves. No refusal frees the ID while another presenting has not been refused too.
- **What that missed:** One that its call gave up on at a move was forgotten, so the payer's bank's `no_alias` still freed the ID (case refunds/06). It now counts until it is answered: `a_payers_bank_that_lacks_the_alias_frees_no_id_while_an_old_hub_has_the_request`.
- **Test:** `a_repeat_that_is_refused_frees_no_id_while_the_first_is_on_its_way`, in `requests.rs`.
- **Cost:** A row for each new request until its first answer. Of two wrong requests at once, the first may get `under_way`.
