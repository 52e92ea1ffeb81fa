# An earlier worker declined a return with no `RtrChain`
- **Found by:** an independent test (case answers/03).
- **How it showed:** An upgraded bank's return got `RJCT` `FF01` from a bank whose worker was still that of 3ff6ef27.
- **Cause:** The details had the first payment's accounts. That worker wants `NOTPROVIDED` wherever the message has none.
- **Fix:** Accounts are added only if the first payment carried no message, since its core then reads details. To add them at the receiving bank would fail in the same way while its own worker is an earlier one, and once the first payment is pruned.
- **Test:** `a_return_to_a_core_that_sent_a_message_has_only_the_accounts_that_its_chain_names` in crates/iso20022/src/tests.rs.
- **Cost:** Between two ISO 20022 cores, such a return's camt.054 has names but no accounts. An earlier worker still declines it if the first payment was ordered as JSON, or the sender has lost its details and uses `OrgnlTxRef`.
