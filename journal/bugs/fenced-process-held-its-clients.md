# A fenced process kept clients from the one that served

- **Found by:** the independent test of clients (clients/06).
- **How it showed:** Calls failed for their whole time limit, though another of their addresses served.
- **Cause:** The gateway granted streams by its role, whatever the mode of the kernel.
- **Fix:** While the kernel refuses all clients, the gateway refuses `/v1/leader` and upgrades. It closes each stream once its open requests have their answers.
- **Cost:** None.
- **Test:** `test_a_process_that_cannot_serve_does_not_hide_one_that_can` in clients/scenarios/test_finding.py, seen to fail without the fix.
