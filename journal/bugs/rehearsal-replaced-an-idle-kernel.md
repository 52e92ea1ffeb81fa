# A rehearsal's history was restored in place of an idle kernel's
- **Found by:** a second reading of the archive's fixes.
- **How it showed:** A restore with a new incarnation ran elsewhere. The original wrote nothing afterwards, and its own restore then took the rehearsal's stream.
- **Cause:** To the archive, that is just like a recovery.
- **Fix:** `restore` asks if the directory has heard of an incarnation, but not of one so late. A directory that was put together again cannot tell.
- **Cost:** None.
- **Test:** `a_rehearsal_in_another_directory_is_not_restored_unasked` in crates/cli/tests/commands/archive.rs. It was seen to fail without the fix.
