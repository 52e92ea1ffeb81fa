# The worker called a secret on two lines too short

- **Found by:** the independent test of suspicions (suspicions/45).
- **How it showed:** 64 bytes, as `base64` prints them, "must hold at least 24 bytes".
- **Cause:** A line break is not base64, and both faults had one message.
- **Fix:** White space is ignored, and the message says which fault it is.
- **Cost:** None.
- **Test:** `a_secret_may_be_on_several_lines_and_a_bad_one_is_told_what_it_lacks` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
