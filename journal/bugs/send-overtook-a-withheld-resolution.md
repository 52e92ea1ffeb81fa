# On a full disk, a send overtook a resolution, and one answer held up a whole stream
- **Found by:** the independent test of full disks (cases core/420 and core/421).
- **How it showed:** a peer was told of a promise's value by a later send, and found the promise open. And 1,000 bytes to pass on to an
  absent peer stopped all entries of the peer that brought them.
- **Cause:** the fix in two-full-disks-waited-for-each-other.md withheld long resolutions that had committed, while later entries went on.
  It also left them in the stream that they came in.
- **Fix:** only cranks that have not committed are withheld. The kernel stalls once long messages add 2 MiB to their share of the last room.
- **Test:** `a_send_does_not_overtake_long_resolutions` and
  `an_answer_for_a_peer_that_is_away_does_not_hold_up_the_stream_that_brings_it` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** megabytes of resolutions for an absent peer stalled a full kernel for all, until the fix in long-values-stalled-a-full-disk.md.
