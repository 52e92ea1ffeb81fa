# Beside a refused copy, a refill was taken for a restore
- **Found by:** an independent test (case copies/01, S6).
- **How it showed:** One machine was put back to 0.7 from a copy of its files, and ran on. When a second copy was refilled, the kernel suspended its URLs and closed its ledgers.
- **Cause:** An empty store has the oldest format, so it listened to the copy that the others ignore, and took on its mark of copied files. No leader could clear that copy's own mark, so two were counted.
- **Fix:** Each report has its store's format. An empty store takes that of any store that could fill it, and forgets what earlier programs have said. One that has entries forgets nothing, since they may have come from that copy.
- **Test:** `the_copied_files_of_a_machine_that_is_refused_do_not_make_a_refill_a_backup`, in crates/copies/tests/copies/formats.rs. The case itself, on real processes of both releases, showed the bug before the fix and not after it.
- **Cost:** One byte in each report.
