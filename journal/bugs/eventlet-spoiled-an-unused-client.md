# Eventlet's patch spoiled a Python client
- **Found by:** an earlier test (W36).
- **How it showed:** A call raised `RuntimeError`, or hung, while no copy led.
- **Cause:** The patch swaps the lock of the client's condition, which has bound the old lock's methods. A client that has called also has real threads, which cannot share a greenlet's lock.
- **Fix:** Once locks have changed, the client takes a new transport with the addresses that it has learnt, and leaves the old one to its threads. At first only the lock was replaced, which needed a client with no threads.
- **Tests:** `test_a_client_from_before_eventlets_patch_waits_for_a_leader` and `test_a_client_that_called_before_eventlets_patch_waits_for_a_leader`.
- **Cost:** One comparison for each try, and new connections after the patch.
