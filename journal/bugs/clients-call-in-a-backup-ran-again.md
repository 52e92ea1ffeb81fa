# A client's call that waited in a backup ran again in a new incarnation
- **Found by:** a reading of [an earlier fix](call-that-waited-in-a-backup.md) (U9).
- **How it showed:** The call ran, and a restore ran it again. Its vat cannot tell, so it could undo a later change that came back from a log.
- **Cause:** Only calls that left the kernel were held in doubt.
- **Fix:** In a new incarnation, a client's keyed call or batch that had yet to run fails in doubt, whether it was queued or behind a promise. A method that is `repeatable` still runs. After a restore that every peer confirms, calls carry on, as promised.
- **Later:** [Peers' calls](peers-call-in-a-backup-ran-again.md) followed.
- **Test:** `a_clients_call_does_not_run_again_in_a_new_incarnation` in lab/sim/tests/scenarios/backups.rs.
- **Cost:** One comparison for each call, and one row for each new incarnation. Such a call is in doubt even if it never ran.
