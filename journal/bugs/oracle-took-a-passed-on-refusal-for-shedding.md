# The simulator's oracle took a refusal that was passed on for shedding
- **Found by:** the simulator, seeds 2040000253, 3011000187 and 3013001214.
- **How it showed:** "was shed, though no outbox is long", for a call that was delivered. Its own send was rightly refused as late, and it returned that promise, or failed and was rolled back.
- **Cause:** `measure_outboxes` judged every `OutboxFull` as a refusal of the call itself. The kernel was right.
- **Fix:** Once the outboxes are measured, each is judged again by the rule for all rejections. For a call that was not delivered, that is the same check as before.
- **Cost:** None.
- **Test:** `seeds_in_which_a_clients_call_passes_on_a_refusal_keep_every_promise`, whose seeds were seen to fail without the fix.
  `a_call_that_passes_on_a_refusal_is_judged_by_the_call_that_was_refused` shows that wrongful shedding is still caught through a follower.
