# A promise cycle that is traced by hundreds of routes is never rejected (open)

- **Found by:** a reading of the contract against the protocol's bounds, and then a scenario.
- **How it shows:** 19 kernels stand in pairs, and each reaches only the pairs before and behind it. Each call races two calls to the next pair, and the last wait
  for the first. It is open after 10 simulated minutes. With 13 kernels it is rejected.
- **Cause:** a relayed answer counts only for the waits that pass its relays, so a kernel is asked once for each route, and the routes double at each pair.
  A kernel takes part in 64 relayed traces over one link. The rest are `Lost` every time, and a race with an unknown branch may yet settle.
- **By reading only:** the same holds past 4,096 routes, past the relays' limit, for a whole trace that enters one kernel by three routes, and for garbage past a million
  copies. An honest kernel does not reach 4,096 seeds or 250,000 facts, since both are sent in slices.
- **Not tried:** a higher bound only adds a few pairs. Asking a kernel once for all routes would let a relay forge a cycle in waits that do not pass it, unless
  answers were signed, which is a new protocol.
- **Test:** `known_issue_a_race_between_cycles_that_are_traced_by_hundreds_of_routes_is_never_rejected` in lab/sim/tests/scenarios/deadlocks.rs.
