# A close chased new settlements, and `window_of` replayed every page
- **Found by:** cases banks/13 and banks/08.
- **Cause:** Both paged through `unfinished` with no end. The close also wrote its whole cut for each page, and `window_of` awaited without a tail call.
- **Fix:** Both end at the try that was last when they began. A cut is put together once. With a `payer`, `window_of` is a look-up.
- **Tests:** `a_close_does_not_chase_the_settlements_that_come_after_it` and `windows_are_right_under_small_limits_through_cuts_restores_and_prunes`.
- **Cost:** None. Without a `payer` it still looks through what is pending, since an escrow hashes an ID together with its payer.
