# Two voters that had both restarted guessed that their disks were intact
- **Found by:** an independent test of voting out. It was known issue N17.
- **How it showed:** Both disks went back to a time when the third copy was voted out, or one did and the other was emptied. If the third started over 3 s late, what had been confirmed since was lost.
- **Cause:** After 3 s each took the other's word that there were just two voters.
- **Fix:** One of the two must vouch for its past: it has listened enough in this process, remembers what it promised, or its store is as a clean stop left it. Otherwise they wait for the third, or for one `force-join`.
- **Tests:** `two_disks_from_the_time_of_two_voters_wait_for_the_third_copy` and `two_voters_that_crash_together_wait_for_the_third_or_for_one_override`.
- **Cost:** Beside a dead third, a power cut that takes both others used to cost 3 s, and now needs an operator. So does a crash of one while the other has lost its disk. One crash costs what it did.
- **Left at first:** an image from a clean stop, and the same guess among four copies. [Both are gone now](copies-took-a-disks-word.md).
