# A backup ran on a confirmation that had grown old, and the true kernel was fenced
- **Found by:** the independent test of the core (case core/61).
- **How it showed:** While the backup waited for its last peer, the original went on working with one that had already
  confirmed it.
- **Cause:** A confirmation counted for ever.
- **Fix:** Once the last member has confirmed, the others are asked again, until a round is done within a limit that starts at 1 s
  and doubles, so that a large roster still finishes. That only narrows the window; confirmation-bound-no-one.md closes it.
- **Test:** `a_backup_asks_again_if_its_first_confirmation_has_grown_old` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** A restored or moved store greets each member at least twice.
