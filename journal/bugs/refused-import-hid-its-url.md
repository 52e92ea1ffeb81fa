# An import that lost its answer left a URL that no one knew of
- **Found by:** simulator seed 2700001295.
- **How it showed:** One import stayed after everything had been let go. Its kernel had lost power before answering, and the object's vat was terminated before the repeat.
- **Cause:** A repeat gives the first try's URL, but a broken object was refused before that was looked for.
- **Fix:** The refusal names that URL's ID, and the command that revokes it. The simulator's operator now follows that advice.
- **Not chosen:** Giving the URL would pass a dead reference for a good one. Revoking it would take the outcomes under its keys from anyone who did get it.
- **Test:** `an_import_that_lost_its_answer_can_be_undone_after_its_object_has_broken` in lab/sim/tests/scenarios/keys.rs, which replaces an expected failure, and that seed, which failed without the fix.
