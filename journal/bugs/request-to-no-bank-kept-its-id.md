# A request to a bank that does not exist kept its ID
- **Found by:** an independent test (case payers/02).
- **How it showed:** A mistyped request got `unavailable` while the hub was down. Each repeat then got `under_way` until a day after its expiry, and the mended one `id_used`.
- **Cause:** Any error that may pass marked the request as one that a payer's bank may have, even if that presenting later proved not to have run.
- **Fix:** Only a presenting's own end marks it. After a restore the earlier rule holds, since the lost history may have presented it again.
- **Test:** `a_request_that_reached_no_bank_while_the_hub_was_away_frees_its_id`, in `requests.rs`.
- **Cost:** The row that [a move](restored-bank-freed-a-request.md) needs too.
