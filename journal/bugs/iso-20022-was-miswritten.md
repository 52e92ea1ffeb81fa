# ISO 20022 was misread and miswritten
- **Found by:** cases iso20022/06 and 09 to 12, and an independent test.
- **How it showed:** A private reason code became one of ISO's. SWIFT's header was refused. A return's entry had the opposite family. A domestic account became an IBAN. A composed pacs.008 had neither `TxId` nor `UETR`. A payment through an intermediary was declined.
- **Cause:** The worker guessed from spelling, and applied the rules for the carried document to its wrapper.
- **Fix:** A code that would be guessed wrongly is spelt out in its reason. Only a `Document` is checked. An IBAN is one that its message calls so, or that the `iban_validate` crate takes. The rule on `TxId` was read in ISO's message definitions. The family was checked only against other software, which has `ICDT/RRTN` for a credit.
- **Test:** `a_cores_reason_code_reaches_the_payer_as_it_was_given`, `every_spelling_of_a_message_is_one_payment` and `an_account_is_an_iban_only_if_its_message_says_so_or_it_is_a_valid_one` in crates/iso20022/src/tests.rs; `a_payment_is_named_only_by_what_is_true_of_it_and_each_entry_has_its_own_reference` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** One new dependency.
