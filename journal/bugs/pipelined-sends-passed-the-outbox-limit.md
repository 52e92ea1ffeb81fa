# Sends that waited for a local promise passed every limit of the outbox
- **Found by:** a later independent test of the core (case core/64).
- **How it showed:** behind a cut, an outbox with a limit of 10,000 and an overdraft of 2,000 grew to 200,000 entries.
- **Cause:** a send to a promise that this kernel decides joins no outbox when it is made, and nothing checked it when it moved on.
- **Fix:** it draws on the same overdraft as a peer's call that moves on. Past that it fails as `OutboxFull`, and its sender hears.
- **Test:** `sends_that_waited_for_a_local_promise_fill_no_more_than_an_overdraft` in lab/sim/tests/scenarios/backpressure.rs.
- **Cost:** such a send can now be refused after its crank has committed.
