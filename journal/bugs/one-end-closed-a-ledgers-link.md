# One end at which a ledger trapped closed its link for all
- **Found by:** reading, for the rule that a trap harms only the settlement at fault.
- **How it showed:** In a test, every other settlement at that ledger was refused as `ledger_unavailable` for as long as the one end trapped.
- **Cause:** The escrow took a trap for a ledger that may have lost state, and resynced it, again and again.
- **Fix:** A trap takes its crank back, so the link stays open. Only that part is sent again, after a pause that grows to a minute, and the alarm `failing_leg` names its settlement.
- **Test:** `an_end_at_which_a_ledger_always_traps_holds_up_no_other`, in `escrow_rules.rs`.
- **Cost:** A ledger that traps at every end is asked once for each open settlement.
