# A log that had lost its end was believed
- **Found by:** the independent test of storage (case storage/01; row 1.8). The manual admitted the same of zeros over
  the last sync.
- **How it showed:** Confirmed calls vanished, and nothing was said.
- **Cause:** A log cannot show by itself that something followed its last whole entry.
- **Fix:** After each sync, and before anything is confirmed, the count of synced entries is written to `state`. A log
  with fewer is damaged. The count is not synced, since that would double the wait of every call: after power loss it
  may lack the last 30 s, and only damage to just those entries can then still pass for a torn tail.
- **Test:** `a_log_that_has_lost_its_end_is_damaged_and_left_alone` in crates/store/tests/store/damage.rs.
- **Cost:** One write of 16 bytes to the page cache for each sync. The format is the same: 0.4.0 ignores the count.
