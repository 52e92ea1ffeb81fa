# Stalled uploads held up other large requests for 30 s

- **Found by:** the check of clients' records and the independent test of leads (cases record/11, leads/36; row 3.9).
- **How it showed:** Eight uploads that stalled at 70 kB, or one of a stranger's, kept the next large request from being read.
- **Cause:** A request took a place for 4 MiB however little had come, and kept it however slow it was.
- **Fix:** It is charged for what has come, from a pool of which one address may take half. The places remain for what does not fit, so that some requests always finish. While one waits, a holder that does not keep up is ended.
- **Test:** `stalled_uploads_do_not_hold_up_another` and `a_stranger_does_not_hold_up_a_long_line_whose_ref_comes_last` in crates/gateway/tests/gateway/places.rs.
- **Cost:** Up to 40 MiB more for requests that are being read. An upload slower than 32 KiB a second is ended when room is short.
