# A backlog that filled its disk used up the reserve as it timed out
- **Found by:** the independent test at scale (case scale/04; row 3.1).
- **How it showed:** with 400,000 settlements open on a full disk, their timeouts ran the log out of room. The kernel
  booted in a loop, and holds at a healthy ledger stayed.
- **Cause:** the reserve was at most 64 MiB whatever was unfinished, and new work was refused only once the disk was
  full.
- **Fix:** the last record of each epoch says what the open calls, promises and outbox entries may yet add, and every
  copy's store sets that aside too. The reserve asks the file system for its free space first, since a failed allocation
  held all of it for a moment.
- **Test:** `a_store_is_short_of_space_while_it_still_has_room_for_what_its_kernel_owes` in
  crates/store/tests/store/space.rs, and `each_epoch_tells_the_store_what_the_open_calls_may_yet_add` in
  crates/engine/tests/engine/full_disk.rs.
- **Cost:** A backlog sets aside about 1 KB for each open settlement and 224 bytes for each plain call, so a small disk
  refuses sooner. One new row, in row format 4.
