# A link that was slow or far, or whose ends ticked differently, never delivered
- **Found by:** the independent test of peers (cases peers/04, peers/13, peers/16; row 3.6).
- **How it showed:** Links closed as silent and began the same batch again, or every dial timed out.
- **Cause:** A link heard only whole TLS records. It answered part of a frame only at its own tick. TCP and TLS had a fixed 4
  s.
- **Fix:** Any bytes on the socket count as heard, and parts are answered every 100 ms as they arrive. A handshake has three
  times `silence_ms`, if that is more.
- **Test:** `a_line_reports_part_of_a_tls_record` and `a_handshake_has_as_long_as_the_links_round_trip_needs` in crates/node;
  `part_of_a_frame_is_answered_as_it_arrives_however_long_the_tick` in crates/link/tests/link/heartbeats.rs.
- **Cost:** None.
