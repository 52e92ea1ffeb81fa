# A request hung after a start had waited for its archive
- **Found by:** `a_kernel_that_has_lost_its_archives_settings_says_so_until_they_are_unset`, whose `status` was stuck. Twelve of them at once showed it within half a minute.
- **Cause:** A batch that waits for the last record is sealed in the turn after that is durable. The wait for the archive ends at the end of a turn, and an idle kernel then slept until its next input.
- **Fix:** That is followed by one more turn.

## The same kind, with no archive
- **Found by:** the manual's test, whose `status` at a fresh kernel had no answer for six minutes. Twelve loops of `init`, `run` and `status` then hung in 3 starts of 2,664.
- **Cause:** The first fix named one reason for a record to count as durable only at the end of a turn. By the code, saving the list of revocations is another.
- **Fix:** Whatever the reason, a batch that is open then gets one more turn. None of 5,182 starts hung. It is too rare for a test of seconds, so it has none.
