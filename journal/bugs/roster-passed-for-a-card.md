# `verify` took a roster for a card, and refused a card in JSON
- **Found by:** the independent test of admitted faults and that of suspicions (admitted/17, suspicions/44).
- **How it showed:** A copy of `roster.toml` under another name passed a withdrawn key.
- **Cause:** The file was judged by its name, and read by other code than `member add` uses.
- **Fix:** It is read by that code, and must have one member and no version, as only a card does.
- **Cost:** A file of several cards is refused too.
- **Test:** `a_signer_is_named_by_its_card_in_either_form_and_by_no_rosters_file` in crates/cli/tests/commands/record.rs. It was seen to fail without the fix.
