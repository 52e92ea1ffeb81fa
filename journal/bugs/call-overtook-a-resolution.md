# A call overtook a resolution that its crank had made before it
- **Found by:** the independent test of the core and its record.
- **How it showed:** A subscriber heard "closed" before the last price, every time.
- **Cause:** The peer's question followed a returned promise, and followers were settled only after the crank's other acts.
- **Fix:** What a resolution sets off is carried out before the crank's next act. The independent test of the core and the SDKs showed that this failed past 256 followers, whose settling is stored for later steps.
  So what a stored consequence sets off is now stored ahead of the rest. The test has 1, 300 and 1,000 followers, and failed without that too.
- **Cost:** The crank's own result also waits for that, unless only a client awaits it.
- **Test:** `a_call_does_not_overtake_the_resolution_of_a_returned_promise` in lab/sim/tests/scenarios/open_promises.rs, seen to fail without the fix.
