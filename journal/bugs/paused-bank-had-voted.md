# A settlement seemed to commit after its timeout
- **Found by:** the control of the case for [frozen clocks](frozen-clocks-hid-an-outage.md), once in 27 runs, at a load of 110.
- **How it showed:** The case pauses the payee's bank, begins a settlement with a timeout of 6 s, and kills the escrow's leader for 12 s. The last answer was "committed".
- **Cause:** The case's, as far as can be told, since that run's first answer was not kept. It sent SIGSTOP and went straight on. One thread takes that signal, and the others run until it has had a core. The case never read the first answer, so a bank that voted at once looked like one that voted late.
- **Evidence:** Those two steps alone were repeated 3,068 times on two crowded cores. In 20 the "paused" bank voted, and the settlement was committed within the first call's wait of 0.1 s. Five whole runs there, which checked that it was pending, were refunded.
  By reading, the follower dates the last record as at least 12 s old, or else puts all the time since its last report in doubt. Either stops a commit.
- **Fix:** None in the product. The case had already given way to a test in the simulator. The pauses of `vatkeep-local` and of the Python tests wait for every thread.
- **Cost:** None.
