# Retiring the peer whose outbox had filled the disk freed nothing
- **Found by:** the independent test of recovery (case recovery/86; row 3.2).
- **How it showed:** the outbox was empty, its space was still in use, and every call got 429.
- **Cause:** each entry became a dead letter, and nothing could delete one.
- **Fix:** `vatkeep dead-letter delete --through ID` deletes those that have been exported, also on a full disk. The
  kernel never does so unasked, since they are the only record of those messages.
- **Test:** `an_empty_store_is_refused_until_the_operator_starts_a_new_incarnation` in
  crates/cli/tests/commands/disks.rs.
- **Cost:** A new command, and a new kind of job in row format 4.
