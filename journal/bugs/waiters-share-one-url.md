# Clients that waited for one promise shared a URL

- **Found by:** the independent test of clients (case clients/02; row 1.13).
- **How it showed:** One client's call was swallowed by another's key, and one could revoke the URL for all.
- **Cause:** URLs were made once for all waiters, which is right only for repeats under one key.
- **Fix:** Each waiter gets its own, counted against the bound on results.
- **Test:** `each_client_that_waits_for_a_promise_gets_a_url_of_its_own` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** None.
