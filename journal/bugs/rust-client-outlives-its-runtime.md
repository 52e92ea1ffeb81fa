# A Rust client never worked again once the runtime of its first call had ended

- **Found by:** the independent test of clients (case clients/71).
- **How it showed:** Each later call timed out, though it was never sent.
- **Cause:** The stream was closed when its task ended, but not when the task was dropped.
- **Fix:** The task holds a guard that closes it.
- **Test:** `a_client_outlives_the_runtime_of_its_first_call` in crates/gateway/tests/gateway/retries.rs.
- **Cost:** None.
