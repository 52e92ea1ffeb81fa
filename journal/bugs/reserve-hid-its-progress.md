# A reserve that was resumed from a snapshot was found out later than before
- **Found by:** an independent test, with real snapshots of memory.
- **How it showed:** All three stayed in touch for 0.3 to 0.4 s after the snapshot, at 40 calls a second. Then the third was cut off, the leader died and the follower was resumed. Confirmed calls were lost in 3 of about 35 tries, and in none of 29 on 3ff6ef27.
- **Cause:** A copy's stamps move only when it speaks, and a reserve spoke every 0.3 s. It takes two moves to be sure of one after the snapshot.
- **Fix:** Under steady traffic a reserve reports to its leader at each tick. It still puts off its syncs.
- **Left (N3):** 0.2 s under steady traffic, and otherwise 1 s, as in 3ff6ef27. It cannot be zero: the third learns that the other has gone on only by messages.
- **Test:** `at_any_pace_a_resumed_copy_loses_nothing_if_the_third_was_in_touch_for_a_moment_after_its_snapshot`.
- **Cost:** 20 more packets a second for each kernel with steady traffic. `records_that_come_often_enough_take_the_place_of_pulses` now allows for them.
