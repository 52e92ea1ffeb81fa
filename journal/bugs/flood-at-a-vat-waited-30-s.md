# A flood that queued at its vat made every caller wait 30 s
- **Found by:** the review of what the documents admit (case admitted/37; row 3.5).
- **How it showed:** at three times a vat's rate, a new call waited 30 s, often only to be shed.
- **Cause:** the door does not wait for a crank that runs aside, so it saw no delay.
- **Fix:** clients' calls in a vat's queue get the door's rule. A stream with under half an even share of them is spared.
- **Test:** `a_flood_that_queues_at_its_vat_is_refused_until_the_rest_wait_little` in lab/sim/tests/scenarios/bystanders.rs, which failed without the fix.
- **Cost:** Clients who keep over 256 calls and half a second of work queued at a vat now get 429.
