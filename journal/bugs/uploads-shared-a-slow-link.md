# Large requests that shared a slow link all ran out of time

- **Found by:** the independent test of clients (case clients/323; row 3.10). [The pool for uploads](stalled-uploads-held-up-large-requests.md) caused it.
- **How it showed:** Of 20 calls of 1 MB over 4 Mbit/s, 4 or 5 ended. The rest got 503 after 30 s, and began again together.
- **Cause:** Every request that fitted in the pool was read at once.
- **Fix:** A request is not read while 8 earlier ones from its address have each sent 8 KiB in the last 2 s. Asking for 64 KiB failed, since none of 20 kept that pace.
- **Test:** `uploads_that_share_a_slow_link_finish_in_turn` and `an_upload_waits_for_no_other_address_and_not_for_those_that_have_stalled` in crates/gateway/src/uploads.rs.
- **Cost:** Behind a proxy, 8 steady uploads make a ninth wait, as in 0.4.0. Ones that stall may hold it up for 2 s.
