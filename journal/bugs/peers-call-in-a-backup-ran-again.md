# A peer's call, or one behind a promise, ran again in a new incarnation
- **Found by:** a reading of [two](call-that-waited-in-a-backup.md) earlier [fixes](clients-call-in-a-backup-ran-again.md) (U9).
- **How it showed:** A peer's call waited at a vat in the backup. It had its answer, perhaps a refusal, and then ran after the restore. And a call that waited on a promise ran at a peer, and after the restore at a local object.
- **Cause:** Only keyed calls of clients, and calls that left the kernel, were held in doubt.
- **Fix:** In a new incarnation, every call that was behind a promise fails in doubt, and a peer's call that had yet to run is dropped. Its sender has heard that it is in doubt, or has the lost history's answer.
  Such a call is known by the listener on its result, which now outlasts the pair. So old backups need nothing new.
- **Cost:** Those calls fail even if they never ran, as after `incarnation new` on a store that lost nothing. A move, or a restore that every peer confirms, runs them as before.
- **Left (E37):** A call that was queued by a vat of the same kernel still runs. Its first run's writes are lost with its caller's, so only what it sent by name is repeated, as by any timer or suspended call of the backup.
  To fail those would stop each vat's own work. A client's call with no key cannot be told from one, since neither has a listener or a report. [It now has a report](keyless-call-in-a-backup-ran-again.md).
- **Test:** `a_peers_calls_do_not_run_again_in_a_new_incarnation`, over 60 seeds, and `they_do_not_run_again_at_a_local_object`, in lab/sim/tests/scenarios/backups.rs. Both failed without the fix.
  Two tests there had a call reach a local vat in a new incarnation. They now use a restore that every peer confirms.
