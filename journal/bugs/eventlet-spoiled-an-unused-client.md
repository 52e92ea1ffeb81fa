# Eventlet's patch spoiled a Python client that had made no call
- **Found by:** an earlier test (W36).
- **How it showed:** A call raised `RuntimeError` while no copy led.
- **Cause:** The patch swaps the lock of the client's condition, which has bound the old lock's methods.
- **Fix:** A client that has no thread running takes a new condition once locks have changed. One that has called a kernel with copies has real threads, which cannot share a greenlet's lock, so it stays a known issue.
- **Test:** `test_a_client_from_before_eventlets_patch_waits_for_a_leader`.
- **Cost:** One comparison for each try.
