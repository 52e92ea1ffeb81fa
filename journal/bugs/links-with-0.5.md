# Four faults of links with a kernel of 0.5
- **Found by:** the simulator's scenarios, and the independent test of admitted faults (admitted/44).
- **How it showed:** A good reference arrived dead. A lying holder decided another's promise. A backup and its original were both fenced. A nested promise
  shut out a peer of 0.5, which was said to have gone back in time.
- **Cause:** Version 2 of the peer protocol cannot name retired members in a canvass, pass a dormant promise or hold a reservation.
- **Fix:** These were removed, and not cured. Version 2 is no longer offered or accepted, and its translation is deleted. A peer of 0.5 keeps its outbox
  until it has been upgraded. New pins and aliases stay even, since stored ones use the odd numbers.
- **Cost:** Every member must run 0.6 before any runs 0.7.
- **Test:** `a_peer_of_0_5_gets_no_connection_whichever_dials` in crates/node/src/connect/tests.rs. It was not run on the old code, where the test that it replaces
  required the opposite of the same two ends. The scenarios that spoke version 2 went with it.
