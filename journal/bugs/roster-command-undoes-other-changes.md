# A roster command undid every change that was made while it ran

- **Found by:** the independent test of operators' tools and of copies (cases operator/01, copies/03; row 1.14).
- **How it showed:** An unrelated command that waited at its prompt admitted a withdrawn key again, at every copy.
- **Cause:** It recorded the difference between a fresh reading and its own stale, edited one. With one copy there was no lock.
- **Fix:** A command records only its difference from what it first read, under a lock. It fails if a key that it adds was withdrawn meanwhile.
- **Test:** `a_command_that_waits_for_its_input_undoes_no_change_that_was_made_meanwhile` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
