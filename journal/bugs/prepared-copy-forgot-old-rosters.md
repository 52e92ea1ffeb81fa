# A prepared copy took an earlier roster for an edit
- **Found by:** a test of the fixes to the roster (case operator/149).
- **How it showed:** A removed member was let in again at all three copies, and a live key was withdrawn.
- **Cause:** An empty list of earlier texts stood for "has had no text of its own", so `copies prepare` passed on none.
- **Fix:** It passes them on, and a flag says the rest.
- **Test:** `a_prepared_copy_knows_an_earlier_text_of_the_roster_for_what_it_is` in crates/cli/tests/commands/roster.rs.
- **Cost:** An optional field in `roster.history`.
