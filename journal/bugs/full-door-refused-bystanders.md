# A flood of one vat had a fifth of another vat's calls refused
- **Found by:** the independent check of the record (case record/07; row 4.1).
- **How it showed:** 57 to 87 of 400 settlements got 429, though their own line was empty.
- **Cause:** the door's places are shared, and a full door refused whoever came next.
- **Fix:** a call whose own line is short may join a full door.
- **Test:** `a_door_that_one_vats_calls_have_filled_takes_those_to_another` in lab/sim/tests/scenarios/bystanders.rs.
- **Cost:** the door may hold up to twice `client_queue_entries`.
