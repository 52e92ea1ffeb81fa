# A call by name waited without end for a member that was removed
- **Found by:** the list of known issues.
- **How it showed:** It had no outcome if the two kernels had met, and was `NoSuchObject` otherwise.
- **Cause:** The roster was asked only when the member had no pair.
- **Fix:** It is asked for each call. A suspended member stays on the roster, so calls to it still wait. So do calls from before the removal, which may have arrived, until the member is added again or retired.
- **Cost:** Two look-ups in memory for each call by name.
- **Test:** `a_call_by_name_fails_while_its_member_is_off_the_roster` in lab/sim/tests/scenarios/grants.rs, which failed without the fix.
