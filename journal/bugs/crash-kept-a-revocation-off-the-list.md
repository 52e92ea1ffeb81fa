# A restore undid a confirmed revocation, with no suspension
- **Found by:** an independent test.
- **How it showed:** A kernel was killed during a revocation, the client's repeat was confirmed, and a restore brought the URL back: 4 of 4,718 under 25 kills. Pins were lost likewise.
- **Cause:** Only the answer waited for `urls.revoked`. So the store could have what the list lacked, and the repeat found nothing to list.
- **Fix:** The record waits for its lines, whatever their kind. A leader whose list hangs counts as stuck, since its log now shows nothing.
- **Test:** `a_revocation_that_a_crash_kept_off_the_list_is_listed_by_its_repeat` in crates/cli/tests/commands/revocations.rs.
- **Cost:** A commit that has a pin or a revocation, and a boot's first, takes the list's two syncs before its own, not beside it. Other commits take none.
