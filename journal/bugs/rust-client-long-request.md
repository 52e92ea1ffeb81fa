# The Rust client gave up a request that took over 15 s to send

- **Found by:** the independent test of leads (case leads/34; row 3.10).
- **How it showed:** A call of 2 MB at 800 kbit/s never arrived.
- **Cause:** Pings queue behind the request, so the stream seemed dead.
- **Fix:** While a request over 64 KiB is open, silence is allowed the gateway's 30 s more.
- **Test:** `a_stream_is_not_given_up_while_a_long_request_may_be_on_its_way` in crates/gateway/tests/gateway/retries.rs.
- **Cost:** A dead stream with such a request open is given up after 45 s. A new leader still takes over at once.
