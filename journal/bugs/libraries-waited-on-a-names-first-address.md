# Libraries waited on a name's first address

- **Found by:** the independent test of reports (reports/16), and of suspicions (suspicions/27).
- **How it showed:** Java never tried the second, nor did Rust if the first was silent. Python waited seconds for each connection.
- **Cause:** Addresses were tried in turn, or not at all.
- **Fix:** Each is tried 100 ms after the last, or once that fails, and the first to answer wins.
- **Cost:** None.
- **Test:** `test_a_name_s_first_address_may_be_silent` in clients/scenarios/test_finding.py, seen to fail without the fix.
