# An escrow claimed another's name, or the directory's
- **Found by:** case money/06. Reading found the second part.
- **How it showed:** A member joined a ledger under the name of the hub's escrow, and the ledger's bank could then return no payment. One that called itself `directory`, while the ledger waited for that, closed the ledger and could give it a book.
- **Cause:** A name stood for all that claimed it. `locate` asked them all, and `join` looked the name up among the parties that the ledger waited for.
- **Fix:** A name stands for the first address that claims it, and any other is `NAME@ADDRESS`. An upgrade parts those that share one, and leaves the name to one that the operator has given debits. Only an escrow from before 0.6 is awaited by name, and no member that may only pay in can stand for one. Such a member has at most 16 names for a ledger, and a refused one gets no more.
- **Left:** For a pruned line whose escrow a bank of 0.6 did not note, `locate` still needs every escrow that has had a try.
- **Test:** `a_members_own_vat_changes_and_learns_only_what_its_mandate_allows` in vats/settlement/tests/settlement/ledger_rules.rs, and the two tests of names there.
- **Cost:** Two new maps. A statement's `escrow` can be longer than 64 bytes.
