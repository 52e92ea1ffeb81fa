# A request that had been refused was paid, and its ID twice
- **Found by:** an independent test (case banks/03).
- **How it showed:** While a request was on its way, its repeat got `no_bank` or `not_allowed`, which freed the ID. Another payer was asked under it, and both paid.
- **Cause:** An earlier presenting counted as in doubt only once it had failed.
- **Fix:** It counts from when it leaves. No refusal frees the ID while another presenting has not been refused too.
- **Test:** `a_repeat_that_is_refused_frees_no_id_while_the_first_is_on_its_way`, in `requests.rs`.
- **Cost:** A row for each new request until its first answer. Of two wrong requests at once, the first may get `under_way`.
