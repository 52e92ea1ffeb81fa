# A forged incarnation fails the calls by name that wait for a first link (open)

- **Found by:** simulator seed 2000007414 with three copies, at `510e1094`.
- **How it shows:** a kernel has calls by name for a member that it has yet to meet. A third member hands it a reference that names an incarnation of that member which never was.
  At the first link the calls fail as `NoSuchObject`, or as `PeerRestarted` if the number was lower. They are rightly marked *did not run*, and a repeat succeeds.
- **Cause:** calls by name and calls on references share one stream, so that they keep their order. Before the first link, that stream takes the first incarnation that anyone names.
- **Not built:** a stream of its own for calls by name. If the rumour is true, as it nearly always is, two stored outboxes and their tables would have to be merged at the handshake.
- **Test:** `known_issue_a_forged_incarnation_fails_the_calls_by_name_that_wait_for_a_first_link` in lab/sim/tests/scenarios/nonsense.rs.
