# A single copy joined a network of machines unasked
- **Found by:** reading each way of setting up.
- **How it showed:** `init` on loopback, and then `member add`, `member set` or `join`, gave one copy with distant peers. So did a network file that listed only its own kernel, as under governors.
- **Cause:** `init` looked at its own address, and a file at whether it had two hosts.
- **Fix:** One check, wherever a roster first gains an address beyond loopback. A file counts any such address as another machine.
- **What is left:** Governors can admit a distant member to a network that was all on loopback, and a roster can be edited by hand. Neither passes through a command at this kernel, so `check` warns of it. It cannot from another machine, since only the directory says that one copy was accepted.
- **Test:** `no_command_takes_one_copy_beyond_its_machine_unasked` in crates/cli/tests/commands/bad_input.rs, and `check_warns_of_one_copy_that_has_left_its_machine_unasked` in deployments.rs.
