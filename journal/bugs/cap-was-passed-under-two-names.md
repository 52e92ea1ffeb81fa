# An account's cap was passed under two names
- **Found by:** case money/10.
- **How it showed:** An escrow that had one ledger under two names debited an account twice its `payment` limit in one settlement.
- **Cause:** Each name's share was checked alone.
- **Fix:** A share whose key its own try holds already is checked together with that try's other holds.
- **Test:** `an_accounts_cap_is_for_all_the_names_that_an_escrow_has_for_its_ledger` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** None for a ledger with one name.
