# A copy that could not save a new key was shut out at its next restart
- **Found by:** a test of the fix in key-switch-stranded-a-copy.md (case operator/151).
- **How it showed:** Its disk had been full during a rotation. Later it looked sound, and after a restart it refused both others.
- **Cause:** A failure to write `roster.history` was logged and forgotten.
- **Fix:** It is an alarm, and the write is tried each second. `key switch` is refused while a copy is sick.
  For one that is not, see key-switch-outran-a-save.md.
- **Test:** `a_copy_that_could_not_save_a_change_says_so_and_saves_it_once_it_can` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
