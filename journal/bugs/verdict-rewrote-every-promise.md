# A verdict rewrote every promise of a garbage cycle in one step, and the kernel aborted at every start
- **Found by:** the review of the core's fixes (case core/43; row 1.4).
- **How it showed:** a kernel with 1 GiB aborted on a failed allocation, at every start, once a vat had let go of a folder that held
  200 settled promises of 2 MB whose values named the folder.
- **Cause:** the verdict's step read every garbage promise, and marked it in its own row so that no peer's mention could bring it back.
  That logged all their values in one record.
- **Fix:** the verdict marks them in memory, and later steps write the marks, each only as many as it has room to read and log. Nothing
  is emptied until all are written, so a restart in between only has the cycle traced again.
- **Test:** `a_garbage_cycle_has_many_large_settled_promises` in lab/sim/tests/scenarios/large_rows.rs.
- **Cost:** a cycle with promises takes a few more steps to collect. Their values are still logged once more.
