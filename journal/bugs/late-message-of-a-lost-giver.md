# A lost giver's delayed message brought a reference whose object had been collected

- **Found by:** the independent test of the core (case core/461).
- **How it showed:** a proxy held a handoff for a few seconds, while its giver lost its disk and met the home again. The taker then kept a dead reference.
- **Cause:** a member answered the home for the entries that it had received, and went on taking more from the dead process's connection.
- **Fix:** before it answers, each connection that it has must close, or acknowledge a new `Ping`. So must a dial that it has greeted. The question
  names no one, since the message may be from a second giver that the home never heard of.
- **Test:** `a_lost_givers_delayed_message_brings_no_reference_that_its_home_has_let_go` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** while it is being asked, a member sends up to one `Ping` a second on each link. A link with a backlog delays its answer, and so that collection.
