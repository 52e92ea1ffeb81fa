# One trace entry of 4 MB took a gigabyte to read
- **Found by:** the independent test of peers (case peers/11; row 1.5).
- **How it showed:** A relayed answer of 4 million facts raised the memory of two kernels by 1 GB, and killed a small one at
  every start.
- **Cause:** A fact is one byte in an entry and about 90 in memory. The list was read with no bound, and then cloned.
- **Fix:** Lists whose items grow like that keep only as many items as a kernel ever sends. A longer trace counts as `Lost`,
  and is relayed as that. It does not close the link, since an honest kernel of 0.4 may be the one that passes it on. A pass
  also describes its differences to only eight of a peer's audits, where 4,096 made one step of 500 MB.
- **Test:** `a_trace_of_more_facts_than_a_kernel_sends_is_not_kept_or_passed_on` in
  lab/sim/tests/scenarios/nonsense/bounds.rs. `senseless_greetings_and_entries_across_restarts_stop_no_kernel` fuzzes
  greetings and entries against a live kernel; `NONSENSE_SEEDS` runs more seeds.
- **Cost:** None.
