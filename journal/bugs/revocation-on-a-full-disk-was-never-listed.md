# A URL that was revoked on a full disk worked after a later restore
- **Found by:** the independent test of the operator's tools.
- **How it showed:** 91 of 200 came back, though the disk had long been freed and `check` passed.
- **Cause:** Lines that could not be added to `urls.revoked` were dropped.
- **Fix:** They are tried until they are saved, with an alarm that lasts as long. The failure also leaves the empty file `urls.unlisted`, at which the next boot takes a census of the URLs that work.
- **What is left:** The process and the store may both be lost before the file can be written. A restart alone loses the lines only if the disk refuses even an empty file.
- **Cost:** 23 bytes for each live URL, at the first boot after such a failure.
- **Test:** `a_revocation_that_could_not_be_listed_is_listed_later_even_after_a_crash` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
