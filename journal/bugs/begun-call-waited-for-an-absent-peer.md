# On a full disk, a call that had begun waited for an absent peer that it only sent to
- **Found by:** the independent test of full disks (case core/422).
- **How it showed:** its caller had no answer while a third kernel was away.
- **Cause:** a resumed call was withheld for any message of over 512 bytes.
- **Fix:** it may send 16 KiB, as a call that finishes something may, until long messages have added 1 MiB to their share.
- **Test:** `a_call_that_has_begun_may_send_a_little_to_a_peer_that_is_away` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** None.
