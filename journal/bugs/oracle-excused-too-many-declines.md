# The oracle excused more declines on a full disk than the contract needs
- **Found by:** two independent readings of the tests.
- **How it showed:** by reading.
- **Cause:** it excused any crank that wrote 16 KiB, whatever that replaced; any long result; and any pipelined call once any disk had been full.
- **Fix:** it counts growth. A long message excuses a decline only if the kernel's outboxes have had their share. A pipelined call must be able to have
  reached the full disk. No seed failed for it.
- **Test:** the tests in lab/sim/src/oracle/refusals.rs.
- **Cost:** None.
