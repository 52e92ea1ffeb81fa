# After a wrong clock, a restore took the wrong point and succeeded
- **Found by:** the independent tests of reports and of the record (reports/01, 06, 07, record/10, 13).
- **How it showed:** A stream that was dated before the horizon was passed over. `--at` gave later work if a later leader's clock was slow, and lacked earlier work after one second of a fast clock.
- **Cause:** Streams lapsed and incarnations replaced each other by date, and a tenure dated each point by the latest time that it had ever seen.
- **Fix:** Lineage and index choose. An incarnation's first stream notes where each other stream ended, and replaces only those that have not grown since. A clock that falls begins a new stream. If an earlier stream dates an entry of the point after the wanted time, `restore` asks, unless that tenure saw its clock leap and come back.
- **What is left:** Between two starts, a fast clock before and a slow one after leave the same dates, so only the operator can choose.
- **Cost:** `--at` asks for `--stream` more often. Objects have new last fields, which 0.6 ignores.
- **Test:** The first four in crates/archive/src/tests/clocks.rs. All were seen to fail without the fix.
