# Hanging up dropped a call that had been sent whole

- **Found by:** the independent test of clients (case clients/06; row 4.4).
- **How it showed:** Half of 100 calls of 200 kB did not run.
- **Cause:** At the end of input, hyper drops the future that answers a request, which had yet to pass it to the kernel.
- **Fix:** Each request has a task, which keeps its connection's place, and gives up a change only once the kernel has it.
- **Test:** `a_call_that_came_whole_runs_though_its_client_hangs_up` in crates/gateway/tests/gateway/places.rs.
- **Cost:** One task for each HTTP request.
