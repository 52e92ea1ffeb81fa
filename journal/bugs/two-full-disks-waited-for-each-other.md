# Two kernels on full disks each stalled until the other took its long messages
- **Found by:** the independent tests of the fixes to the core (cases core/260, core/300 and core/301; rows 3.1 and 3.9).
- **How it showed:** neither took any entry again, with the link up. One absent peer also stalled a kernel for all others, and so did
  short entries that drained.
- **Cause:** the fix in burst-left-no-room-for-a-checkpoint.md stalled the whole kernel, which then acknowledged nothing. It reckoned
  long messages as all bytes less 512 for each entry, which rises as short ones leave.
- **Fix:** a suspended call that would make another long message for that peer waits, as a short row, and a new call is declined. Each
  pair counts its long entries as they are added. For resolutions that have committed, see long-values-stalled-a-full-disk.md.
- **Test:** lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** a new table in row format 4. A suspended call that must wait runs its crank twice.
