# An ended incarnation woke from a suspend, renumbered itself and ended its successor
- **Found by:** the independent test of recovery (case recovery/01; row 1.8).
- **How it showed:** The old machine took a higher number, its peer ended the successor, and a confirmed account was gone.
- **Cause:** A kernel in its first boot took itself for the later incarnation if the peer had known the other for longer than
  this boot had lasted. The monotonic clock stands still in a suspend.
- **Fix:** A kernel never renumbers itself. It is fenced, saves the number that it was shown, and the operator's next
  `incarnation new` goes above that. A slow clock and a suspend look the same from inside, whatever clock is read and whether
  or not a peer has met the incarnation, so no automatic rule is safe. The `Known` frame is no longer sent, which also stops
  release 0.4 from renumbering itself on our word.
- **Test:** `an_incarnation_begun_on_a_machine_with_a_slow_clock_stops_and_the_next_comes_later` in
  crates/testkit/tests/sdk/clocks.rs.
- **Cost:** An incarnation that is begun on a machine whose clock is behind the lost one's number needs a second `incarnation
  new`.
