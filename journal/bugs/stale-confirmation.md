# A backup ran on a confirmation that had grown old, and the true kernel was fenced
- **Found by:** the independent test of the core (case core/61).
- **How it showed:** While the backup waited for its last peer, the original went on working with one that had already
  confirmed it.
- **Cause:** A confirmation counted for ever.
- **Fix:** A round of confirmations that takes over 2 s is followed by another, which may take twice as long, so that a large
  roster still finishes. Two processes with one key that both go on running can still part within that time, since a probe
  changes nothing at a peer; one is then fenced.
- **Test:** `a_backup_asks_again_if_its_first_confirmation_has_grown_old` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** A restore that had to wait for one member greets the others again.
