# An operator who was withdrawn on an older backup kept their URLs in a newer one
- **Found by:** the independent test of the operator's tools.
- **How it showed:** The withdrawal succeeded, and after the second restore his URL worked.
- **Cause:** A restored store recorded only the showings and sharings of what it had, so the withdrawal never heard of the rest.
- **Fix:** It records them all, and the withdrawal lists their end. A restored store also ends all that was made with them, pinned or not, except what `--keep` named, which is now listed.
- **Cost:** Each restore records a line for every 32 URLs that were shown and not taken back. What only another backup has is ended without being in the list that you agree to.
- **Test:** `a_withdrawal_on_an_older_backup_holds_in_a_newer_one` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
