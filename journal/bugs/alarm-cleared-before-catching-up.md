# The alarm cleared while a copy still lacked all that it had missed
- **Found by:** the independent test of the copies (case copies/13; row 2.9).
- **How it showed:** An operator who waited for it, and then stopped another copy, stopped the kernel.
- **Cause:** A copy that had not restarted counted as sound however far behind it was.
- **Fix:** The status counts a copy as sound only once it has synced what it missed, and all that was committed 2 s ago.
- **Test:** `after_a_cut_the_alarm_lasts_until_the_copy_has_what_it_missed` in crates/copies/tests/copies/rejoining.rs.
- **Cost:** None.
