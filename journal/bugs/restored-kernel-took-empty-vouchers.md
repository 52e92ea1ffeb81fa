# A restored kernel counted the wrong members as vouchers
- **Found by:** the independent test of membership and that of suspicions (members/02, suspicions/11).
- **How it showed:** It let a suspended member in, though no one had given it the charter.
- **Cause:** Members with no address were not waited for, and one that had not joined counted as heard.
- **Fix:** Every member is waited for, but for those that say that they have not joined. Only one that gives a whole charter counts, and one with no address does so when it dials.
- **Cost:** A restored hub waits for two of its spokes.
- **Test:** `a_restored_kernel_waits_for_members_that_it_cannot_dial_and_counts_none_that_has_not_joined` in crates/cli/tests/commands/governors.rs. It was seen to fail on 0.6.0.
