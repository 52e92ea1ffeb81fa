# A machine that was given up serves if only one member knows of a replacement with another key (open)
- **Found by:** a reading of the protocol, after [recovery/81](ended-incarnation-served-again.md).
- **How it shows:** It raises an alarm, and confirms writes that the member will never take.
- **Cause:** The replacement has neither its store nor its key, so nothing that it makes is proof.
- **Tried, and undone:** One member's word fenced the kernel. That cured the expected failure, but `a_kernels_only_peer_cannot_fence_it_by_inventing_a_later_incarnation` failed. Any member could then stop any other until it was retired, which breaks their references and leaves their calls in doubt.
- **Why no rule keeps both:** The test makes the replacement from `kernel.toml` and `roster.toml`, which hold no secret. A member can do the same alone, and the old machine then gets the very same bytes. Only a third party can tell it which is true, and a second member or the governors' admission already does.
- **Test:** `known_issue_an_ended_incarnation_serves_though_its_only_peer_knows_a_later_one_with_another_key` in crates/cli/tests/commands/operators.rs.
