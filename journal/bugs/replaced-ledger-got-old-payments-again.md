# A recovery applied again what a ledger's predecessor had settled under 0.5
- **Found by:** the independent test of recovery (recovery/02).
- **How it showed:** The ledgers' 1,000 became 1,300.
- **Cause:** A book offered every old record with the ledger's name, and in 0.5 a name could pass to another ledger.
- **Fix:** A ledger says from when it may lack such records: from its first line, or not at all once it has been whole since its upgrade. It applies no older
  one, and lists a conflict if it has no trace of one that it may lack.
- **Cost:** A field in the ledger's root, and one in its greeting. A restored ledger that still runs 0.6 says nothing, and is offered all.
- **Test:** `a_ledger_does_not_get_back_what_was_paid_at_the_one_that_it_replaced` in vats/settlement/tests/settlement/old_stores.rs, which failed before
  the fix.
