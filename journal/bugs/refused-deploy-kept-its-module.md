# A refused deploy kept its compiled module in memory
- **Found by:** the second independent test of what is shipped (case shipped2/15).
- **How it showed:** each refused deploy left about half a MiB.
- **Cause:** a module is compiled before its command is judged, and nothing forgot it.
- **Fix:** the kernel unloads the module of a refused deploy or upgrade, unless a vat has it loaded.
- **Test:** `the_module_of_a_refused_deploy_is_unloaded` in crates/kernel/tests/modules.rs, which failed without the fix.
- **Cost:** None.
