# A kernel did not start on a volume that a group could write
- **Found by:** the test of deployments (case deployments/05).
- **How it showed:** a container ran once, and failed at its first restart. A mounted secret was refused.
- **Cause:** an unsafe code cache failed the start, and no secret could be readable by a group.
- **Fix:** the kernel goes without such a cache, and says how to mend it. A secret that root owns may be readable by a group, if the kernel is another user. The cache also drops code that has not been loaded for 90 days.
- **Test:** `a_kernel_goes_without_a_cache_that_its_group_can_write` in crates/cli/tests/commands/deployments.rs, and the tests of crates/node/src/files.rs and the sandbox's cache.
- **Cost:** None.
