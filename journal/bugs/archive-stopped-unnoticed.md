# A copy with no `[archive]` sent nothing, and all looked well
- **Found by:** the independent tests of users' steps, assumptions and reports (user/13, assumptions/09, reports/05).
- **How it showed:** After a failover to a copy that had been left out, or any restart under the chart, `check` was OK and nothing was archived.
- **Cause:** Only each `kernel.toml` knew of the archive, and the chart replaced that file at each start.
- **Fix:** A tenure's first record says that the kernel has an archive, until `archive unset`, and copies tell each other whether they have one. A lack is an alarm at every copy. The chart links `kernel.toml` to its read-only settings, and takes the archive's secrets from the Secret.
- **Cost:** One row and two bytes in each report, which 0.6 ignores. The alarm shows while copies are restarted in turn after `archive set`.
- **Test:** The last two in crates/cli/tests/commands/archive.rs, which were seen to fail without the fix, and clients/python/tests/test_chart.py.
