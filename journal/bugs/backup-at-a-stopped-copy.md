# `backup` at a dead copy of a running kernel gave a stale file as if it were whole
- **Found by:** a later independent test of the operator's tools (case operator/85).
- **How it showed:** The newest backup lacked confirmed calls.
- **Cause:** Any directory whose socket did not answer was taken for a stopped kernel.
- **Fix:** A stopped copy cannot know what the other two have done, so `backup` says so and asks.
- **Test:** `the_last_copy_alive_becomes_three_again_and_breaks_nothing` in crates/cli/tests/commands/copies.rs.
- **Cost:** A script that backs up a stopped one of three copies needs `--yes`.
