# A busy stream lost its turn for room for a long line

- **Found by:** the independent test of clients, by reading (row 3.9).
- **How it showed:** Each answer that a stream got sent it to the back of the queue for large requests.
- **Cause:** An answer cancels the stream's read, and with it the wait.
- **Fix:** The wait is kept with the line.
- **Test:** `a_wait_that_is_interrupted_keeps_its_turn` in crates/gateway/src/uploads.rs.
- **Cost:** None.
