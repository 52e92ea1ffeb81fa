# A name that 0.5 disconnected passed to another ledger, or kept its own closed
- **Found by:** the independent tests of suspicions and of recovery (suspicions/03, recovery/21).
- **How it showed:** An old teller debited the new ledger, and a restore credited that with the old one's payments. The old one, once restored, waited for ever
  under the name.
- **Cause:** Such a name had no link at the escrow, and stayed an alias at its ledger.
- **Fix:** An upgrade collects the names that records and tellers have, and `connect` takes one only after `identify`. A ledger that lacks nothing of 0.5 waits
  for no alias.
- **Cost:** One pass over the old records at the upgrade.
- **Test:** `a_name_that_0_5_disconnected_passes_to_no_other_ledger_and_holds_up_no_recovery` in vats/settlement/tests/settlement/old_stores.rs, which
  failed before the fix.
