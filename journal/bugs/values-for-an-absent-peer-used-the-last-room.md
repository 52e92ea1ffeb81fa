# Promises fulfilled for an absent peer used up the last of a full disk
- **Found by:** the independent test of full disks (case core/423).
- **How it showed:** no checkpoint fitted, so the kernel stayed stalled after the peer came back.
- **Cause:** the value that a crank fulfils a promise with was not weighed, and once withheld it did not count as a long message.
- **Fix:** it is weighed like a send if the promise is an absent peer's, and no value is withheld.
- **Test:** `a_call_that_would_fulfil_a_promise_with_a_long_value_for_a_peer_that_is_away_is_declined` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** such a call is declined, though it would finish something.
