# Peers that were cut off in mid-upload kept a hub's credit for a minute
- **Found by:** the independent test of the core (case core/06; row 3.6).
- **How it showed:** A healthy peer's call of 100 KB waited over 60 s.
- **Cause:** The hub did not watch a link that had borrowed from its pool.
- **Fix:** A link with a loan is owed an answer, so it is pinged, and closed after `silence_ms`.
- **Test:** `a_peer_that_is_cut_off_with_a_loan_is_dropped_within_a_second` in crates/link/tests/link/heartbeats.rs.
- **Cost:** None.
