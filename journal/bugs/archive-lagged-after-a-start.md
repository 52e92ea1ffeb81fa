# After a start or a failover, the archive was eight round trips behind
- **Found by:** the independent test of assumptions (assumptions/15).
- **How it showed:** With 0.8 s for each request, a restore lacked all 5 s of work since a restart.
- **Cause:** The first piece followed seven requests in a row.
- **Fix:** `archive.end` names the last piece, and the leader tells it to the followers. A tenure asks at once for the label, the streams, that stream's start, that piece and the three after it. So it builds only on a piece that it has just read. Its start goes beside its first piece, which has a copy for when the start never arrives.
- **A start that must search:** A copy whose note is not of the newest stream still searches, and so does a new incarnation. If the archive has answered the first round, the gate now closes after 1.5 s, until the archive can be restored to this tenure. It opens at any error, or when a step has taken 6 s, as a first pass over many rows may.
- **Cost:** Three more reads at each start, and a short message to each follower every 0.25 s. To 0.6, a first piece whose start never arrived is damage. During a search, replies wait for about eight of the archive's round trips, less 1.5 s.
- **Test:** `a_first_piece_follows_one_round_of_requests_and_needs_no_start_beside_it` in crates/archive/src/tests/faults.rs, and `a_start_that_must_search_the_archive_stops_confirming_but_not_for_good` in crates/cli/tests/commands/archive.rs. Each was seen to fail without its fix.
