# A command at a follower failed just after the leader had died

- **Cause:** The follower passed it to the leader that it knew, once.
- **Fix:** In a command's first 2 s, a request that no copy could take is made again. A call by name waits for as long as its `--timeout`. Nothing that may have run is repeated.
- **Test:** `a_command_at_a_follower_waits_for_the_next_leader`.
- **Cost:** Copies with no leader say so 2 s later.
