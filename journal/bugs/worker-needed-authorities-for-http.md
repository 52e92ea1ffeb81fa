# The worker could not post to plain HTTP on a machine with no certificate authorities

- **Found by:** the independent test of assumptions (assumptions/13).
- **How it showed:** It ended with "No CA certificates were loaded from the system".
- **Cause:** It built a client of its own, which loads them whatever the URL.
- **Fix:** It uses the node's builder. The Debian package recommends `ca-certificates`.
- **Cost:** None.
- **Test:** `a_worker_posts_to_plain_http_on_a_machine_with_no_authorities` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
