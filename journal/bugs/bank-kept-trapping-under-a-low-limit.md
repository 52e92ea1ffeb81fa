# A bank kept trapping under a low `crank_bytes`
- **Found by:** a lead of an independent test.
- **How it showed:** At 256 KiB, a bank with a core had read 1,738 of 3,000 long lines after two minutes.
- **Cause:** It takes lines 400 at a time, and a slice can end only between those. After a trap it took 16, doubled that with each slice, and trapped again, with a pause that doubles up to 512 s.
- **Fix:** For an hour after a second trap it takes them 32 at a time, so each slice ends by what it has cost.
- **Test:** `a_bank_reads_every_line_under_a_small_limit_on_a_cranks_bytes`, in `traps.rs`, which failed before.
- **Cost:** Reading is dearer in that hour; by how much was not measured. Under such a limit two calls still trap in each hour, and are kept.
