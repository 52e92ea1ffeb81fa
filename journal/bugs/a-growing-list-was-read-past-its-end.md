# A growing `urls.revoked` was read past its end
- **Found by:** a test of replacing a copy, which failed once in CI.
- **How it showed:** `copies prepare` failed with "urls.revoked has been replaced", just after `copies set`.
- **Cause:** A line begins with its newline, so the last one ends at the end of the file. If another was added just then, the reader counted one newline twice, and its next offset was past the end.
  Copies fetch each other's lists by the same offsets.
- **Fix:** A reading stops at the length that the file had when it began.
- **Test:** `a_line_that_is_added_during_a_reading_moves_no_offset_past_the_end`, in crates/node/src/revocations.rs.
- **Cost:** A line that is added during a reading waits for the next.
