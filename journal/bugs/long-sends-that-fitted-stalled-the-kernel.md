# Long sends that fitted stalled a nearly full kernel
- **Found by:** the independent test of the fixes to full disks (cases core/520 and core/521).
- **How it showed:** two sends of 1.7 MB in one crank, or 4 MB of calls that moved on from a promise, to an absent peer. No other peer was answered.
- **Cause:** the stall that guards against copies of references and errors counted every long entry, even those that had been judged or only moved.
- **Fix:** it counts only what promises' outcomes copy. Other entries stall the kernel only if its room falls to half of the floor.
- **Test:** `long_sends_that_fit_do_not_stall_the_kernel` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** None.
