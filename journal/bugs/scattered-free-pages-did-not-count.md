# A disk stayed full after most of its rows were deleted, unless they lay together
- **Found by:** a test of the fix in freed-rows-left-the-disk-full.md (case storage/40; row 3.2).
- **How it showed:** With 9 MiB of live rows on a disk of 200, every call got 429.
- **Cause:** Free pages counted towards the reserve only in lots of 256.
- **Fix:** The others stand for up to three quarters of its slack. What is owed still needs space that suits any value.
  They may also stand for all of the second slack that ends a shortage, or with shorter rows the sum stayed just short until a restart
  (case storage/205).
- **Test:** `a_full_disk_has_room_again_once_most_rows_are_deleted_though_they_were_scattered` in crates/store/tests/store/space.rs.
- **Cost:** None.
