# A paid ID was called refunded once its escrow had been away for 10 s
- **Found by:** the independent test of the money fixes (case money/580).
- **How it showed:** Another escrow settled the ID with direct legs. It answered "refunded", and listed every leg as in doubt.
- **Cause:** The roll call was refused at once, and the ledger threw in that crank, so its error became `OutboxFull` and lost its data.
- **Fix:** A roll call ends in a crank of its own. The escrow also takes a reserve that ran and then met backpressure as declined for now,
  since only one that was put off can end so, and it has made no hold.
- **Test:** `a_paid_id_is_refused_and_not_refunded_however_long_its_escrow_has_been_away` and the test after it, in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** One more crank for each roll call.
