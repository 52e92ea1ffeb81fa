# A stream's last error said "did not run" of a call that had run

- **Found by:** the independent test of clients (case clients/128).
- **How it showed:** The line of an open call was sent again, and got `BadRequest` with `did_not_run`.
- **Cause:** The error that ends a stream was written as if its line had no key.
- **Fix:** It is in doubt.
- **Test:** `the_repeat_of_an_open_line_is_in_doubt` in crates/gateway/tests/gateway/stream.rs.
- **Cost:** None.
