# A minute of a fast clock deleted the earlier points
- **Found by:** the independent tests of suspicions (suspicions/05).
- **How it showed:** With the clock 30 days fast, objects that were minutes old were deleted from a local directory.
- **Cause:** The leader's clock and the store's were one clock.
- **Fix:** Each piece carries the time that kernels have run, by their steady clocks. That sets the horizon, and an object must be old by its date too.
- **Rejected:** Advancing a dated horizon by steady time. A slow clock's new pieces would still lie before it.
- **Cost:** Downtime does not count towards `keep_days`, and nothing is removed for `keep_days` after the upgrade.
- **Test:** `a_running_kernel_removes_points_only_once_they_are_old_by_its_steady_clock_too` in crates/archive/src/tests/clocks.rs. It was seen to fail without the fix.
