# Calls that moved on from a promise outgrew a nearly full disk
- **Found by:** reading the code for what nothing judges for room, and then the simulator.
- **How it showed:** 15 MB of calls waited for a promise, and it settled with 6 MB of the disk to spare. The kernel then answered no one.
- **Cause:** a promise's whole queue, of up to 16 MiB, moved in one step. No checkpoint could free the old rows before the new ones had been stored.
- **Fix:** the calls move until the step is full. The rest are stored as a consequence, ahead of the promise's listeners and of all that was waiting, so nothing overtakes them.
- **Test:** `a_long_queue_moves_on_from_its_promise_within_the_room_that_is_left` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** a new kind of consequence in row format 4.
