# A restored member's new address was undone
- **Found by:** the independent test of membership (members/03).
- **How it showed:** The charter went back to the lost machine's address, in silence.
- **Cause:** The move was numbered from an old charter, so earlier moves outnumbered it.
- **Fix:** A copy keeps the digest of its move in `roster.moved` until a member has heard of it. If that has lost, and shares its number with another change, the copy signs it again. Numbering by the clock was rejected, since one wrong clock would bring the fault back.
- **Cost:** One small file for each move.
- **Test:** `a_move_that_was_made_with_old_files_is_not_undone_by_earlier_ones` in crates/cli/tests/commands/governors.rs. It was seen to fail on 0.6.0.
