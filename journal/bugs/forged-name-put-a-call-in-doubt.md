# A call that never ran was in doubt (F12, which is a case of W29)
- **Found by:** the simulator, seed 6100004547.
- **How it showed:** A call by name failed as `PeerRestarted`, in doubt, though no kernel had lost anything.
- **Cause:** Its kernel had yet to meet the callee's, and the rogue had given it a forged reference to an earlier incarnation of that one. So the call [waited in that pair](rumour-took-calls-by-name.md). The caller, a single copy, then restarted.
  When the true incarnation answered, the earlier one counted as ended.
- **Fix:** None, since the answer is true. The caller sees just what it would if its disk had gone back from a history in which that incarnation was real, and ran the call. With copies the call is delivered.
- **Test:** `known_issue_a_forged_reference_puts_a_call_by_name_in_doubt_after_a_restart` in lab/sim/tests/seeds.rs.
