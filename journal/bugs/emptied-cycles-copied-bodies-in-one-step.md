# Emptied garbage cycles copied all their keys' values in one step
- **Found by:** the independent test of the fixes to full disks (case core/722). No release has it.
- **How it showed:** keys borrowed forty values of 1 MB whose promises were on garbage cycles, on a full disk. The kernel stalled, or a write failed.
- **Cause:** since keys-copied-long-values-on-a-full-disk.md an emptied promise leaves its body to its keys, and emptying did not stop at a full step.
- **Fix:** it stops there, as collecting and disowning do.
- **Test:** `garbage_cycles_leave_their_values_to_keys_a_steps_worth_at_a_time` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** none.
