# A module of 0.5 was stopped as old code
- **Found by:** a known issue of 0.5.0.
- **How it showed:** after a new incarnation, if the program of 0.4 had installed it.
- **Cause:** a vat with no note of its code was taken to be old.
- **Fix:** the kernel reads the stored module.
- **Test:** `a_later_module_that_the_program_of_0_4_installed_runs_on_after_a_restore` in crates/kernel/tests/clones.rs.
- **Cost:** One read of such a module at the start of a restored kernel.
