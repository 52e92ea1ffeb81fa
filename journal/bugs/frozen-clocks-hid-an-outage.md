# A settlement committed after its timeout, if the last leader's clocks had stood still
- **Found by:** an independent test of [the fix for W61](restart-of-all-copies-was-unmeasured.md), which brought it in wherever another copy led next.
- **How it showed:** One of two copies was away for 12 s with both of its clocks stopped, as in a paused virtual machine. The other then led, and committed a settlement with a timeout of 6 s.
- **Cause:** Of two measures of the outage the narrower was taken, though the follower's contradicted it. A copy that led again had always believed its own machine in the same way.
- **Fix:** The last leader's clocks count only as far as no other machine has seen more time pass. The copies' dating comes first. Where that has no bound, the latest wall clock gives one.
- **Cost:** After a restart of all copies, a wall clock that is over a second ahead of the last leader's puts that much in doubt, even if the same copy leads again. Settlements with less time left get `busy`.
  It cannot be told from a leader that was frozen. A freeze of under a second, or of every copy's machine, is still unseen (N27).
- **Test:** `an_outage_is_not_hidden_by_a_leader_whose_clocks_stood_still_whoever_restarts_with_it`, in the simulator. The tests of W61 no longer expect a close measure beside a clock that is ahead.
