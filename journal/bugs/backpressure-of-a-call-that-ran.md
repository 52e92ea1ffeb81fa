# `Error::is_backpressure` said that a call which ran could be sent again
- **Found by:** the independent test of vats (case vats/13; row 2.6).
- **How it showed:** a method took a fee and returned the promise of a refused call. Its caller retried, and paid five times.
- **Cause:** a promise that follows a refused one keeps its code with the effect "ran", and the SDK looked only at the code.
- **Fix:** the SDK also requires "did not run".
- **Test:** `only_a_call_that_did_not_run_may_be_sent_again` in crates/sdk/src/error.rs.
- **Cost:** a vat must be built again to gain it.
