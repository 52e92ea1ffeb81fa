# One stretch of zeros over a segment's echoes and frames passed for a torn tail
- **Found by:** reading the check in the [single sync](../one-sync.md), before it was released, and then zeroing stretches of every length.
- **How it showed:** After power loss, the confirmed groups since the checkpoint were gone, and nothing was said.
- **Cause:** The check needed all of the segment's frames to be zeros. A stretch that ended within the last frame left a few bytes and no header.
  The test had tried only stretches of one byte, of one sector, and to the file's end.
- **Fix:** Only the frames before the checkpoint's cursor need be zeros. A stretch that takes an echo and a later frame always takes those.
- **Test:** `zeros_from_the_echoes_to_any_later_byte_lose_nothing_unnoticed` in crates/store/tests/store/echoes.rs.
