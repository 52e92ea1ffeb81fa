# An outbox that refused calls showed as nearly empty
- **Found by:** an independent test on lines of 4 to 10 Mbit/s.
- **How it showed:** Clients got `OutboxFull` while `outbox_percent` was near 0.
- **Cause:** An outbox also refuses for its delay, and the figure went only by its size.
- **Fix:** It shows 100 for 2 s after such a refusal on a link that is up.
- **Cost:** `vatkeep check` then exits with 2, as for any full outbox.
- **Test:** `a_peer_that_falls_behind_with_batches_has_their_senders_refused_though_they_are_few` in lab/sim/tests/scenarios/overload.rs.
  Each test named here failed without the fix.
