# `archive verify` passed an archive that had lost its newest objects
- **Found by:** the test of admitted faults (admitted/31).
- **How it showed:** The newest pieces were removed. `verify` and `restore` succeeded, and five confirmed writes were gone.
- **Cause:** Both learnt of the end only from the archive.
- **Fix:** The leader notes its last piece in `archive.end`. Both commands require that piece, or a stream that reaches as far. Each minute the leader looks for every piece since its last look.
- **What cannot be fixed:** No object changes, so an archive without its newest objects has exactly the bytes of an earlier, whole one. Once the leader's directory is lost too, any rule that refused the first would refuse the second. Only the members can then tell, and they fence the restored store.
- **Cost:** One small write, with no sync, and one `HEAD` for each piece.
- **Test:** `an_archive_that_has_lost_its_end_neither_verifies_nor_restores_unasked` in crates/archive/src/tests/faults.rs. It was seen to fail without the fix.
