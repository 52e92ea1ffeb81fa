# A copy that was elected while it could open no file exited
- **Found by:** an independent test of the core (record/02).
- **How it showed:** The followers could open no file for 2 s, in which their leader restarted. The winner exited with "cannot read …/incarnation", and the kernel stayed down until something restarted that process.
- **Cause:** A boot reads a few files of the directory, and every error of that was taken for one that only an operator can put right.
- **Fix:** If the cause is a want of files or memory, or `EIO`, the tenure ends as after a failed read of the store, and the boot is tried again.
- **Cost:** With such an error that lasts, the process stays up with an alarm, where it used to exit.
- **Test:** `a_copy_that_is_elected_while_it_cannot_read_its_files_tries_again` in crates/cli/tests/node/odd_machines.rs, which failed without the fix.
