# A silent latecomer closed the directory to everyone
- **Found by:** reading the directory for what a member can change.
- **How it showed:** Once a directory had been restored or moved, any member's vat could call it and stay silent. No party could then recover until `gone`, and a new vat's name did it again.
- **Cause:** A caller that the directory did not know joined the roll call, and all waited for that.
- **Fix:** After the roll call has once ended, a party whose log is whole waits only for itself and its counterparties. It could have recovered just before the latecomer called, so nothing new is allowed.
- **Test:** `a_silent_member_that_joins_a_roll_call_after_its_end_holds_up_no_recovery` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** One new map.
