# A log that had lost its end was believed
- **Found by:** the independent test of storage (case storage/01; row 1.8). The manual admitted the same of zeros over
  the last sync.
- **How it showed:** Confirmed calls vanished, and nothing was said.
- **Cause:** A log cannot show by itself that something followed its last whole entry.
- **Fix:** After each sync, and before anything is confirmed, the count of synced entries is written to `state`. A log
  with fewer is damaged. At first the count was not synced, so after power loss, damage to the last 30 s still passed for a
  torn tail. A single copy now syncs it first. One sync cannot do: whatever it writes may be missing after power loss, so the loss of
  a confirmed group leaves the same bytes as a group that was never confirmed. One of three learns from the others what it has lost.
- **Test:** `a_log_that_has_lost_its_end_is_damaged_and_left_alone` in crates/store/tests/store/damage.rs.
- **Cost:** One write of 16 bytes to the page cache for each sync. The format is the same: 0.4.0 ignores the count.
- **Later:** a [second copy of the group](../one-sync.md) replaced the second sync.
