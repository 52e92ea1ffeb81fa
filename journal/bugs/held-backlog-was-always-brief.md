# A backlog that was held back always seemed brief
- **Found by:** the independent test of the core.
- **How it showed:** After an outage, 90 s of work for one vat held a peer's call to an idle vat for 70 s and more.
- **Cause:** The fix that holds a stream for a vat that is briefly behind judged only the queue, which holding keeps short.
- **Fix:** The time since the backlog began to fill the queue counts too, up to 45 s in all. A first form counted from when the queue was last empty, and the independent test of it had a vat with a background job refuse a brief backlog.
- **Cost:** What a vat cannot queue after that is refused as `QueueFull`. The peer's other calls may wait for those 45 s, where 0.6 refused the excess at once.
- **Test:** `a_backlog_of_minutes_for_one_vat_does_not_hold_up_a_peers_call_to_another` in lab/sim/tests/scenarios/backlogs.rs, and the one in crates/kernel/src/vats/shedding.rs, each seen to fail without the fix.
