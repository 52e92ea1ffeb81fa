# A restored bank freed a request that its old hub still had
- **Found by:** an independent test (case payers/03).
- **How it showed:** A request waited at a hub while its bank was restored, or deployed anew, and moved. The repeat got `no_alias`, the ID went to another payer, and both paid.
- **Cause:** The payer's bank's refusal was taken as the last word. It is that only for what went the same way before it, and the bank had lost its record of the presenting that had not.
- **Fix:** The bank keeps how often it had moved when it made each request. If a presenting is unaccounted for and it has moved since, no refusal frees the ID.
- **Test:** `a_bank_that_has_lost_a_presenting_frees_no_id_while_an_old_hub_may_have_it`, in `requests.rs`, which failed before.
- **Cost:** A row for each request until it is presented. Such a request, if it is mistyped, stays `under_way` until a day after its expiry, so send the mended one under a new ID.
