# Calls that were pipelined on a call by name lost their order, expiry and room
- **Found by:** the independent tests of the core and of the Rust SDK (core/01, sdk/03).
- **How it showed:** A later call overtook them, an expired one ran, and those past 1,024 were refused.
- **Cause:** The result got its stream only after the crank's other sends, which so waited behind it as behind a local promise.
- **Fix:** A call by name is urgent mail, so its result has its stream before the crank's next act.
- **Cost:** One more delivery of mail for each call by name in a crank.
- **Test:** `calls_that_are_pipelined_on_a_call_by_name_keep_their_order_and_their_expiry` in lab/sim/tests/scenarios/grants.rs, seen to fail without the fix.
