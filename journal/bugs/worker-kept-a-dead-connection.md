# The worker never replaced an HTTP/2 connection that had died behind a balancer

- **Found by:** the independent test of assumptions (assumptions/14).
- **How it showed:** Each post timed out, and no second connection was ever made.
- **Cause:** Another library turns on HTTP/2 for the whole program. There a timeout resets only its own stream.
- **Fix:** The worker, the exporter of traces and `proof` build their clients in one place, which offers only HTTP/1.1.
- **Cost:** A connection for each open question.
- **Test:** `a_worker_offers_only_http_1` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
