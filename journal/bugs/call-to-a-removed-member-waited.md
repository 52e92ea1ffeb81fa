# A new call by name to a removed member waited without end
- **Found by:** the independent test of the Rust SDK (sdk/07).
- **How it showed:** No answer came, where a member that was never met gave `NoSuchObject`.
- **Cause:** An existing pair was taken before the roster was asked.
- **Fix:** The roster is asked first. A suspended member stays on it, so calls to one still wait, as behind a cut.
- **Cost:** Two look-ups in memory for each call by name.
- **Test:** `a_call_by_name_to_a_member_that_was_removed_fails_at_once` in lab/sim/tests/scenarios/grants.rs, seen to fail without the fix.
