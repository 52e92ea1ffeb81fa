# A first pass over a slow link sent half as much again as the store held
- **Found by:** rerunning the independent test of assumptions (assumptions/04) on a busy machine.
- **How it showed:** The link was full, and after 125 s the bucket held 43 MB, with only 24 MiB of the 34 MB of rows.
- **Cause:** A base began at the last checkpoint. Log that was waiting for the next was sent, and then again as rows.
- **Fix:** It begins at the last epoch's end, and the rows wait for that checkpoint, unless the disk is full. The case was then right three times of three, in 97 s.
- **Cost:** That wait. An epoch that is still open may be sent twice.
- **Test:** `log_that_waits_for_its_checkpoint_is_not_sent_beside_the_rows_that_it_becomes` in crates/archive/src/tests/faults.rs. It was seen to fail without the fix.
