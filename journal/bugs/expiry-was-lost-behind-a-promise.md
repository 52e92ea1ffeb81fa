# A call lost its expiry while it waited on a local promise
- **Found by:** an independent test of the core.
- **How it showed:** It left for a peer and ran, long after its span.
- **Cause:** A promise's queue stored no expiry.
- **Fix:** Its rows end with one. A call that is overdue when it would leave is rejected, and any other takes the rest of its span into the outbox.
- **Cost:** None for a call with no expiry, whose row is as before.
- **Test:** `a_call_keeps_its_expiry_while_it_waits_on_a_local_promise` in lab/sim/tests/scenarios/expiry.rs, seen to fail without the fix.
