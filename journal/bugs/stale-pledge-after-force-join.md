# After `force-join` on an intact disk, one lost disk lost confirmed work
- **Found by:** the independent test of copies (copies/07).
- **How it showed:** A copy stopped cleanly, was forced to join while the keeper of its pledge was cut off, and then lost its disk. It elected the keeper, and ten calls were dropped.
- **Cause:** The keeper gave the pledge to the next process that it met, which was not the next that had run.
- **Fix:** A clean stop also saves the pledge in the ballot, and any process clears that before it takes part. A kept pledge counts only for an original store that has it.
- **What is left:** A block image from between that stop and the forced start. With it, the two copies see exactly what they see after a clean restart beside a dead machine. Refusing that `force-join` would close the gap, but leave two intact disks with no way to serve.
- **Cost:** One more sync at a stop. With one machine dead, a copy that stopped cleanly and then lost its disk needs `force-join`. Four tests expected it to go on unaided.
- **Test:** `a_stop_that_one_copy_noted_vouches_for_no_disk_once_the_next_start_was_forced_past_that_copy` in crates/copies/tests/copies/rejoining.rs. It was seen to fail without the fix.
