# The simulator's oracle took a refusal that was passed on for shedding
- **Found by:** the simulator, seed 2040000253.
- **How it showed:** "was shed, though no outbox is long", for a call that ran and returned the promise of one that was rightly refused as late.
- **Cause:** `measure_outboxes` judged every `OutboxFull` as a refusal of the call itself, whatever its effect. The kernel was right.
- **Fix:** One with the effect `ran` must be explained again, by the promises that it follows, once the outboxes are measured. The others are judged as before.
- **Cost:** None.
- **Test:** `a_seed_in_which_a_clients_call_passes_on_a_refusal_keeps_every_promise`, whose seed was seen to fail without the fix.
  `a_call_that_passes_on_a_refusal_is_judged_by_the_call_that_was_refused` shows that wrongful shedding is still caught through a follower.
