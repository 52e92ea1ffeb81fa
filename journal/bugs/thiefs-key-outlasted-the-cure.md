# A thief's key outlasted the cure for a theft
- **Found by:** the independent test of membership (members/01).
- **How it showed:** The member rotated, withdrew the stolen key and was admitted again, and others still took a key that the thief had added.
- **Cause:** A withdrawal named every key that the old one had added as its heir, and `member card` printed them all.
- **Fix:** A kernel's own keys are only those that its copies know of. They alone are heirs, are on its card, and open the copies' port. Any other in the charter raises an alarm. A withdrawal that a stranger's key has signed no longer parts the copies.
- **Cost:** A copy whose `roster.history` has gone back no longer learns the other copies' newer keys from the charter; the alarm gives the command.
- **Test:** `a_key_that_a_thief_has_added_is_reported_and_goes_with_the_stolen_one` in crates/cli/tests/commands/thefts.rs. It was seen to fail on 0.6.0.
