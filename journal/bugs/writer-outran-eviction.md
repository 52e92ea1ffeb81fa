# Opening accounts outgrew the memory budget
- **Found by:** a test of size, which took 3.8 GiB of a budget of 128 MiB.
- **How it showed:** Memory grew for as long as a vat kept adding rows.
- **Cause:** Rows that a checkpoint covers count towards nothing until a pass evicts them. A pass got at most a quarter of the time that cranks did, or with helpers one slice between two turns. It walks every place, so once behind it only got slower.
- **Fix:** A pass gets twice the time for each epoch that is checkpointed while it lasts. Six million accounts had taken 740 MiB, and twelve million now take 247.
- **Later:** That was still twice such a budget, since five epochs of changed rows did not shrink with it. An epoch is now at most a 64th of the budget, or 2 MiB. Six million accounts take 87 MiB so, against 137, for the same CPU. Twelve million take 115.
- **Left:** Caches that are full take three quarters, and the program and its buffers come on top.
- **Test:** `a_vat_that_keeps_adding_rows_does_not_outrun_their_eviction` in lab/sim/tests/scenarios/large_rows.rs, which held 43 MB without the fix.
