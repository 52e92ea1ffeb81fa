# An old stream kept the archive's latest point from being restored
- **Found by:** an independent review.
- **How it showed:** if the last piece of any earlier stream was damaged, `restore --archive` failed, though it did not need that piece. It advised `--at` with that stream's
  time, which drops all the work since. It also failed, with no damage, after a pruning whose horizon fell between a stream's last point and the arrival of its last piece.
- **Cause:** each stream was searched alone, and any fault ended the whole search. Pruning judged a stream by its points, and an object by its arrival, so it could remove a start and leave a piece.
- **Fix:** a fault at the end of a stream is passed over if a later stream replaces that one, and `--at` is advised only if no stream has a later point. A start stays as long as any of its pieces.
- **Test:** `damage_at_the_end_of_a_replaced_stream_does_not_hide_the_latest_point` and `pruning_keeps_the_start_of_a_stream_whose_last_piece_arrived_after_the_horizon` in crates/archive/src/tests.rs.
