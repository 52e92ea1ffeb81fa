# A removed member lost its name, and blocked a later move
- **Found by:** trying 0.5.0 as a new network would.
- **How it showed:** After `apply` dropped a member, `peer retire c` knew no such peer. Nothing said that it was still tied, and a copied store then waited for it. Alarms too gave only IDs.
- **Cause:** Names were only in the roster's file, and the kernel's messages have none.
- **Fix:** A removal keeps the name in the roster's history, and the node adds names to the kernel's alarms. `apply` names each tied peer that is off the roster. A planned move waits for no one, and governors' expulsions retire.
- **Test:** `a_member_that_has_left_the_file_is_retired_by_its_name_and_holds_up_no_restore` in crates/cli/tests/commands/dropped.rs.
- **Cost:** None.
