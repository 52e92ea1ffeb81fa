# A recall told a stranger which ID was on hold
- **Found by:** reading the ledger for what a member can learn.
- **How it showed:** A member that may only pay in sent a recall with no legs, or with any credit, and learnt from the refusal whether another escrow's try held that ID.
- **Cause:** The scope was checked for the legs that were asked about, and the answer was given for the whole try.
- **Fix:** A hold is admitted only if its legs are among those asked about.
- **Test:** `a_members_own_vat_changes_and_learns_only_what_its_mandate_allows` in vats/settlement/tests/settlement/ledger_rules.rs, which runs each seed with two sets of secrets and compares all answers.
- **Cost:** None.
