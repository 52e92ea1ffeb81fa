# A member that had tried a closed reference could not import it once it was reopened
- **Found by:** the independent test of the fixes to the operator's tools.
- **How it showed:** `ref import` said that there was no such object, until the first try's URL was revoked.
- **Cause:** A kernel never asked again about a name that its home had denied.
- **Fix:** An operator's import asks again, and the object keeps its ID and URL. A third member's handoff still does not ask.
- **Cost:** A second import of a name that names nothing succeeds, as the first does, and its calls fail.
- **Test:** `a_withdrawal_closes_the_references_that_they_shared_and_no_restore_opens_them` in crates/cli/tests/commands/remote.rs, whose new steps were seen to fail without the fix.
