# Where rosters differed, what a lost peer held was never collected
- **Found by:** the independent test of the core.
- **How it showed:** In a star, a spoke kept an object that only the lost hub had held, and its promise was never `Abandoned`.
- **Cause:** Any kernel that a member listed and the home lacked held up the canvass until an operator added or retired it.
- **Fix:** The member that lists it asks it for the home, as it asks retired ones. One that does not list the home answers at once. One that does answers once the home acknowledges a ping, or has retired it.
- **Cost:** One more round, and a question to each such kernel in each round. A kernel that lists a home which never adds it still holds up the release. One of 0.6 ignores the ping's rule, so it holds it up until it is upgraded.
- **Test:** `what_a_lost_hub_held_is_collected_though_its_spokes_do_not_list_each_other` in lab/sim/tests/scenarios/handoff.rs, which failed without the fix.
