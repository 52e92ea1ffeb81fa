# An admission took the name of a kernel's own peer
- **Found by:** the independent test of membership (members/07).
- **How it showed:** Payments to that name failed, and `check` was OK.
- **Cause:** A clash took the name from both.
- **Fix:** The peer keeps it unless it is retired, with an alarm. An edit of the roster's file that gives a member's name to another kernel is refused.
- **Cost:** At that kernel the newcomer goes by its ID until the peer is renamed.
- **Test:** `a_name_stays_with_the_kernel_that_had_it_here_first` in crates/cli/tests/commands/governors.rs. It was seen to fail on 0.6.0.
