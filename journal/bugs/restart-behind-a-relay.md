# A copy that restarted behind a relay never rejoined
- **Found by:** the second test of earlier fixes (again/01).
- **How it showed:** It waited for both others, whose connections to it had died unnoticed.
- **Cause:** Its questions counted as signs of life, though they showed that no answer had reached it.
- **Fix:** A stale message counts for nothing, so the connection is replaced.
- **Cost:** None.
- **Test:** `a_copy_that_restarts_and_hears_nothing_is_dialled_again` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
