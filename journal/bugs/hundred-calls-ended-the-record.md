# A hundred calls switched off the record for a method
- **Found by:** the independent test of admitted faults (admitted/14).
- **How it showed:** The next call made money with no line.
- **Cause:** In a module with no `routine` list, frequency decided, and so the caller did.
- **Fix:** Such a module has no routine method. The arbiter, the questions vat, the templates and the lab's vats now have lists.
- **What is left:** A module that 0.6 installed keeps the old rule until its next upgrade, since its traffic could fill the disk as soon as the kernel was upgraded. `check` names users' vats of that age.
- **Cost:** Each call on a root with no list, reads included, writes about 200 bytes for good.
- **Test:** `no_number_of_calls_makes_a_method_routine` in crates/cli/tests/commands/record.rs. It was seen to fail without the fix.
