# Stalled uploads kept their places, and a pause ended prompt ones

- **Found by:** a test of the fix for stalled uploads (cases clients/184, clients/185).
- **How it showed:** Uploads from one address waited 29 s behind another's stalled ones. A 3 s pause of the kernel gave 503 to 8 of 40 prompt uploads.
- **Cause:** An upload watched for waiters on its share and the pool, though it held a place. The time that it was allowed included the kernel's own.
- **Fix:** An upload watches what it holds. Its client is waited for in ticks of 0.2 s, and a tick that takes longer counts as no more.
- **Test:** `a_stalled_upload_gives_up_its_place_to_another_address` and `a_pause_of_the_kernel_is_not_the_client_s_slowness` in crates/gateway/src/uploads.rs.
- **Cost:** A stalled upload wakes five times a second, and may be ended 0.2 s later.
