# A bucket's 409 was taken for a lost object
- **Found by:** the independent tests of reports and assumptions (reports/12, assumptions/05).
- **How it showed:** The leader raised a false alarm and sent all its rows again, and newer work could not be restored meanwhile.
- **Cause:** The library reports a 409 as an object that exists, and the read that followed found none.
- **Fix:** That is a passing failure, so the write is repeated.
- **Cost:** None.
- **Test:** `a_conflict_is_tried_again_and_is_no_loss` in crates/archive/src/tests/faults.rs. It was seen to fail without the fix.
