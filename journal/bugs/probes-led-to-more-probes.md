# An idle leader with slow syncs added empty entries without end
- **Found by:** an independent test, as a lead.
- **How it showed:** A leader's syncs took 0.5 s longer than a follower's, and no other copy could take over, or none was far better. With no call at all, its log grew for as long as it led. An idle kernel makes no checkpoint.
- **Cause:** A leader whose sync is slow gives its followers empty entries, to [time it against](../shown-to-be-quicker.md). It then has to sync those too, and that sync was timed in the same way.
- **Fix:** A sync of nothing but such entries gets no more, unless the kernel is stuck as well.
- **Test:** `an_idle_leader_whose_syncs_are_slower_than_its_followers_stops_adding_entries`.
- **Cost:** A disk that hangs in just that sync is found at the next record or stuck read, as at any idle kernel.
