# On a full disk, one large checkpoint stopped a ledger for good
- **Found by:** the independent test of storage (case storage/06; row 3.1).
- **How it showed:** a decided leg was never committed, and the kernel booted four times a second.
- **Cause:** a change of 1 KiB rewrote a leaf of 32 KiB, so the checkpoint never fitted and freed no segment. The failed
  draft kept the space that the reserve gave up.
- **Fix:** a failed draft gives its space back. While space is low, a checkpoint that would take over a quarter of it is
  made again with its scattered changes in runs, at about the size of its log. Merges may use some free space, in small
  steps.
- **Test:** `a_checkpoint_that_would_rewrite_more_leaves_than_fit_is_made_in_the_room_that_is_left` in
  crates/store/tests/store/space.rs.
- **Cost:** None.
