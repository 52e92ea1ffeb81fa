# Space that was free inside `rows` was neither given back nor counted
- **Found by:** the independent tests of storage and recovery (cases storage/07 and recovery/85; row 3.2).
- **How it showed:** `rows` did not shrink on a quiet kernel, and after an outbox had filled the disk and drained, every
  call was still refused.
- **Cause:** pages were freed only by the next checkpoint, which such a kernel never makes, and the reserve counted only
  what the file system had free.
- **Fix:** upkeep frees pages and shrinks the file. Free pages count towards the reserve. On a full disk, a quiet kernel
  ends even a small epoch.
- **Test:** `the_rows_shrink_with_no_further_checkpoint` and
  `a_shortage_ends_once_the_rows_that_caused_it_are_gone_though_the_file_cannot_shrink` in
  crates/store/tests/store/space.rs.
- **Cost:** None.
