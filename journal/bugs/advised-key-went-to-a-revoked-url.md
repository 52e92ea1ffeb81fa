# The key that `vatkeep call` advised went to a revoked URL
- **Found by:** the independent test of the command line (case vats/781).
- **How it showed:** For a day after a vat's URL was revoked, a later call by name that ended in doubt could not be repeated or looked up by name.
- **Cause:** The fix in named-call-ran-twice.md sent every key that the user gave to the revoked URL.
- **Fix:** A key that the present URL knows goes there.
- **Test:** `a_repeat_by_a_vats_name_does_not_run_again_once_its_url_is_revoked` in crates/cli/tests/commands/stuck.rs.
- **Cost:** One look-up, on that day only. If the first try never arrived, its repeat still needs the URL, as the command says.
