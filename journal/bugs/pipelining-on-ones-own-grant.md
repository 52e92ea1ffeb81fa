# A call on a promise of the vat's own `granted` reference was `BadTarget`
- **Found by:** the independent test of vats (vats/14).
- **How it showed:** The same call succeeded if the vat awaited the reference first.
- **Cause:** A call became one by name only as it was made. One that waited on a promise did not say which vat had sent it.
- **Fix:** It keeps its sender, and becomes a call by name if the promise gives a reference which that vat made. One that waited in a restored backup is rejected in doubt.
- **Cost:** One or two bytes at the end of each stored call that waits on a promise or is put off. Calls that 0.6 queued or moves on still fail.
- **Left:** A call that went to another kernel's promise comes back as that kernel's, and nothing proves its sender.
- **Test:** `calls_on_a_promise_of_the_vats_own_granted_reference_run_in_order_across_a_restart` and `a_call_that_waited_on_a_promise_in_a_backup_does_not_reach_a_grant_twice` in lab/sim/tests/scenarios/grants.rs. Both failed without the fix.
  The longer rows moved the fault of `known_issue_a_seed_with_the_slowest_disk_sheds_a_call_at_a_quick_vat` off its seed, so it now tries nine. Of 150 seeds with the slowest of every setting, 12 shed a call and 2 settled late.
