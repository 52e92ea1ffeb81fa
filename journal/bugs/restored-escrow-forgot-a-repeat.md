# A restored escrow called an ID unknown that it had called committed
- **Found by:** an independent test.
- **How it showed:** One escrow paid an ID, and another answered a repeat as committed. After that one's restore, its `status` was `null`.
- **Cause:** An escrow recovers from its ledgers' tries, and a ledger keeps nothing of a repeat but, at most, a hold that was dropped.
- **Fix:** An enrolled escrow puts each such repeat in its log, and rebuilds it from there.
- **Test:** `no_look_up_of_a_restored_escrow_says_less_than_before`, in `escrow_rules.rs`. By reading, a desk's `file_outcomes` and `predates_keys` skipped the gate of the other look-ups. They pass it now, though no test showed a wrong answer without that.
- **Cost:** One act for each crank that lists repeats, until they are pruned. A backup with an earlier release's escrow must be upgraded before it can read that act.
- **What is left:** The answer does not wait for the directory, since repeats are how banks go on when a hub is lost. So a repeat is still forgotten if the disk is lost before the directory has it.
