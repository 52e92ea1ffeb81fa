# A vat's log lines filled memory while one sync was slow
- **Found by:** the independent review of the design (case design/05; row 3.7).
- **How it showed:** a kernel with a budget of 64 MiB took 1 GiB within seconds.
- **Cause:** lines waited at the gate, and only records counted towards the bound that stops cranks.
- **Fix:** lines and alarms count as bytes of the record that they wait for.
- **Test:** `log_lines_that_wait_for_a_sync_count_as_unsynced` in crates/engine/tests/engine/gate.rs, which failed without the fix.
- **Cost:** Cranks stop sooner during a slow sync.
