# A request hung after a start had waited for its archive
- **Found by:** `a_kernel_that_has_lost_its_archives_settings_says_so_until_they_are_unset`, whose `status` was stuck. Twelve of them at once showed it within half a minute.
- **Cause:** A batch that waits for the last record is sealed in the turn after that is durable. The wait for the archive ends at the end of a turn, and an idle kernel then slept until its next input.
- **Fix:** That is followed by one more turn.
