# A slow peer's limit was applied to all outboxes together
- **Found by:** the independent test of the core.
- **How it showed:** An outbox of two long entries refused a send, since another was 3% full.
- **Cause:** The entries of all outboxes were compared with one pair's learnt limit.
- **Fix:** Each outbox counts as a share of its own pair's limit.
- **Cost:** A pass over the pairs for each send, only while all outboxes together pass that pair's limit.
- **Test:** `an_outbox_for_a_slow_peer_is_not_refused_for_what_a_fast_one_will_soon_take` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
