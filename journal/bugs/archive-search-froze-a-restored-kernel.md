# A restored kernel answered nothing for a minute while it searched its archive
- **Found by:** the independent test of the fixes to the operator's tools.
- **How it showed:** With a backup from 24 starts ago and 0.9 s a request, a call waited 62 s.
- **Cause:** The search read 16 streams in turn, and then all again. Each step renewed the wait.
- **Fix:** It reads each once, 64 at a time. The whole wait ends after 9.5 s.
- **Cost:** That call still waits 5.9 s. A search may read 63 streams that it turns out not to need. Past the 9.5 s, the archive may lack more than 2 s.
- **Test:** `a_search_for_a_stream_to_go_on_from_reads_them_all_at_once` in crates/archive/src/tests/faults.rs, which hung without the fix until it was stopped after 100 s. The 9.5 s have no test.
