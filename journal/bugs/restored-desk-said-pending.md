# A restored desk called a settlement pending that it had called refunded
- **Found by:** the independent test of clients' records, for about 0.3 s in three runs.
- **How it showed:** `recovery` said open, and `status` went back to `pending`. With a ledger out of reach, that lasted as long as the cut.
- **Cause:** An escrow opens once it has its log, before its ledgers have reported. A try from the backup, or one that a first report has rebuilt, has no outcome until the others confirm it.
- **Fix:** A desk or a reader gives an error to repeat for a pending try from before the restore, unless that has been judged and found still undecided.
- **Wrong guess:** That any end of a try from before the restore might have been said. A funded deal may end days later, and the arbiter's tests failed on the error. The escrow now notes which deals it found undecided.
- **Cost:** One more look-up for each `status` at an escrow that has ever been restored.
- **Test:** vats/settlement/tests/settlement/reopening.rs, which failed without the fix.
