# An agreement that had failed took effect
- **Found by:** reading.
- **How it showed:** A second ledger refused it, and the first kept its memo, which put it in force and barred other terms.
- **Fix:** Every ledger is asked before any keeps it. From then on it is in force, and an error says so.
- **Cost:** One more call to each ledger, within the kernel.
- **Test:** `an_agreement_that_one_ledger_refuses_is_kept_by_no_other`, which failed before the fix.
