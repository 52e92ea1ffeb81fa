# The last of the room was given out at each restart, and to calls that finish something
- **Found by:** the independent test of full disks (cases core/450 and core/451, both lost; the tests follow their description).
- **How it showed:** the kernel stalled for all peers while one was away.
- **Cause:** a boot recalled what long messages had added only if work had been put off. And a peer's call that took something out could send the absent
  peer 16 KiB however much had been added, though a resumed call could not.
- **Fix:** what has been added is a stored row. New calls and resumed ones are judged by one function.
- **Test:** `a_restart_gives_no_new_share_of_the_last_room` and `calls_that_finish_something_send_a_peer_that_is_away_no_more_than_there_is_room_for`
  in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** past 2 MiB, such a call is declined though it would finish something.
