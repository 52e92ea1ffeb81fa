# A call pipelined on one that was turned away did not say why
- **Found by:** the fault tests (case drill/01; row 2.9).
- **How it showed:** With a full disk, a thousand operations failed as `BadTarget` with no cause, so their callers could not tell
  that they should try again.
- **Cause:** A decider forgets a promise as it rejects it. The asker's calls to that promise, which were already on their way,
  found nothing to take the cause from.
- **Fix:** The decider stores the causes of its last 16,384 rejections for want of room, so they outlast a restart too. Keeping
  each until the asker had finished with it would need a new entry in the protocol, and room without bound on a disk that is full.
- **Test:** `a_call_pipelined_on_one_that_a_peer_had_no_room_for_says_so_even_across_its_restart` in
  lab/sim/tests/scenarios/backpressure.rs.
- **Cost:** A new table in row format 4, and a row of about 12 bytes for each such rejection.
