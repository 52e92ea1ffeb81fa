# A checkpoint that did not fit was sent again without pause
- **Found by:** reading the fix in full-copy-reopened-in-a-loop.md, and then a seeded test.
- **How it showed:** The copy filled its disk, failed, opened its store and was sent the checkpoint again, for ever. The part that it had written stayed on the disk.
- **Cause:** It waited only for room in its log.
- **Fix:** It gives the space back, says that its disk is full, and takes no pieces until the disk has an eighth more free than it had. A quota
  or a smaller checkpoint would not show there, so it also tries after a pause, which doubles from 1 s to 512 s.
- **Test:** `a_copy_with_no_room_for_a_checkpoint_gives_the_space_back_and_waits_for_more` in crates/copies/tests/copies/health.rs.
- **Cost:** After a quota is raised, the refill may begin up to 512 s late.
