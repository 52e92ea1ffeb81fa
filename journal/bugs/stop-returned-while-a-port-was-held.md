# `stop` returned while the kernel still held a port
- **Found by:** the independent run of all cases.
- **How it showed:** On a busy machine, a `run` straight after `stop` died of "Address already in use" in 10 of 903 restarts.
- **Cause:** By reading, the directory's lock was dropped while a side task could still own the listener.
- **Fix:** The lock is kept until the process exits.
- **Cost:** A program that embeds `vatkeep_node::run` cannot run one directory twice.
- **Test:** `the_directory_stays_locked_for_as_long_as_the_process_may_hold_a_port` in crates/node/src/process.rs, seen to fail without the fix. The race itself could not be forced.
