# Two payers' payments under one ID were taken for one in ISO 20022
- **Found by:** cases iso20022/05, user/05, user/06 and banks/10.
- **How it showed:** Their entries had one `AcctSvcrRef`, and only one of them could be returned.
- **Cause:** The reference and the list of a return's parts went by the bank and the ID, without the paying account.
- **Fix:** The reference also has that account, the amount and the leg. `returns` takes the payer, and looks up just its parts. Entries from before the bank's upgrade keep their references.
- **Test:** `a_payment_is_named_only_by_what_is_true_of_it_and_each_entry_has_its_own_reference` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** `terms` has `upgraded`, and a row `earlier_legs`.
