# A pause during a refill put off checkpoints for three times as long
- **Found by:** the independent test of copies (copies/04).
- **How it showed:** A copy that had been paused for 25 s answered no call for 64 s once it led.
- **Cause:** The delay after a piece was a multiple of its time, with no bound.
- **Fix:** It is at most 0.2 s.
- **Cost:** None.
- **Test:** `a_pause_during_a_piece_does_not_put_off_checkpoints` in crates/copies/src/runtime.rs. It came with the fix, so only the case was seen to fail.
