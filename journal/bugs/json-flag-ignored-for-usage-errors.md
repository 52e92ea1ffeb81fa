# With `--json`, a mistake in the command line printed no JSON
- **Found by:** the follow-up of the testers' leads (case leads/52; row 4.3).
- **How it showed:** `vatkeep --json statsu` left stdout empty.
- **Cause:** The parser printed its message and exited before the flag was looked at.
- **Fix:** Its message is also printed as a JSON error.
- **Test:** `a_mistake_in_the_command_line_is_json_too` in crates/cli/tests/commands/bad_input.rs.
- **Cost:** None.
