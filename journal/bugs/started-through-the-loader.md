# A kernel that the dynamic loader started blamed every module
- **Found by:** the test of deployments (case deployments/15).
- **How it showed:** each deploy failed as if the module were too large.
- **Cause:** `/proc/self/exe` was the loader, and the child's complaint was discarded.
- **Fix:** a kernel runs its compiler once as it starts, and refuses to start if another program answers. A failed compiler's first line is shown.
- **Test:** `a_kernel_that_is_started_through_the_loader_says_why_it_cannot_run` in crates/cli/tests/commands/deployments.rs.
- **Cost:** One short process at each start.
