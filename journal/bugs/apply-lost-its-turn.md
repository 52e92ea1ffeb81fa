# `apply` at a follower gave up if the lead wavered while it waited
- **Found by:** the project's own tests on a busy machine.
- **How it showed:** One of three `apply`s exited with 3, and said to go to the copy that leads.
- **Cause:** A follower closes its relays whenever it gives its leader up, even for a moment. The command took that for having no turn, and so did not go on to the leader.
- **Fix:** It asks for the turn again, and its patience for an election starts once it has it.
- **Cost:** None.
- **Test:** The end of `a_kernel_on_three_machines_gets_three_copies_and_survives_its_leader` in crates/cli/tests/commands/network_file.rs. It was seen to fail without the fix.
