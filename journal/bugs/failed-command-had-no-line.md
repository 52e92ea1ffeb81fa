# A command that could not print took effect with no line
- **Found by:** the independent test of suspicions (suspicions/29).
- **How it showed:** With its output on a full disk, `copies prepare` copied the key unrecorded.
- **Cause:** The line was written last, and only after a success.
- **Fix:** It is written as the command opens the directory, and an error adds a second.
- **Cost:** A command that is refused leaves two lines.
- **Test:** `a_command_that_cannot_print_is_recorded_with_its_failure` in crates/cli/tests/commands/record.rs. It was seen to fail without the fix.
