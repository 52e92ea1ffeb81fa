# A disconnected ledger's tellers still debited its split ranges

- **How it showed:** After `disconnect("south")`, a leg at `south` still committed if its account was in a range that another ledger kept.
- **Cause:** The escrow replaced the name with the keeper's before it looked for a connection.
- **Fix:** Both must be connected.
- **Test:** `a_disconnected_ledgers_tellers_reach_none_of_its_ranges`
