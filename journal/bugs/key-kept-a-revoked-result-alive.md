# A key kept the objects in its result alive after their URLs were revoked
- **Found by:** the independent test of the fixes to full disks (case core/522). No release has it.
- **How it showed:** a long result that ended on a full disk kept its objects, and their promises open, until the key expired.
- **Cause:** in the fix in long-values-stalled-a-full-disk.md, a key held the whole promise, though it needs only the body.
- **Fix:** keys share one counted copy of the body, and hold nothing.
- **Test:** `a_key_keeps_a_long_value_and_nothing_that_it_refers_to` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** one more copy of each such value. See keys-copied-long-values-on-a-full-disk.md.
