# A reference that was on its way died when its home retired its only giver

- **Found by:** reading the fix in only-giver-lost-its-disk.md, and then a scenario.
- **How it showed:** the giver's link to the taker was cut, with the handoff in its outbox. The home retired the giver, the taker answered that it had no
  claim to make, and the object was collected. When the link returned, the reference arrived as `NoSuchObject`.
- **Cause:** a canvass excused whomever its asker had retired, though such a kernel may still run. The same excuse lost two more references: one that a
  retired kernel hands on after its own giver has lost its disk, and one whose giver retires a taker that has yet to reach the home.
- **Options:**

  | Idea | Why not, or why |
  |---|---|
  | Wait until every member has retired the giver | Two members that part, while both stay in the network, would keep each other's holds for ever. |
  | The taker drains the giver's stream | A giver that is cut off from the home does not know, and can hand the object on a day later. |
  | Name only the retired peer that held something | It misses the second case, in which the home has never met the kernel that it retired. |
  | Each member canvasses all that the asker has retired, and they answer once they have been told | Chosen. A kernel that has been told has only broken references to the asker's objects, and its answer follows all that it sent before. |

- **Fix:** the last of those. It needed a question that names members, and so version 3 of the peer protocol. A retired kernel does not take the
  relay's word for its retirement, but dials the asker. A member passes on one question of each asker at a time, so one entry cannot cause hundreds.
- **Test:** `a_reference_that_is_on_its_way_outlives_its_homes_retiring_its_only_giver` and the three after it in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** a giver that is cut off from everyone cannot be told from one that is gone. So a dead member that one kernel has not retired now holds up the
  collection of lost peers' holds at every kernel, and not only at that one. That kernel's `status` names it. Scenarios that retired the simulator's
  silent member at one kernel now retire it at all.
- **Left:** a member that runs 0.5 answers without asking the retired ones.
