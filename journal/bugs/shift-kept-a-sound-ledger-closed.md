# A shift kept a ledger closed that had recovered exactly
- **Found by:** the independent test of recovery (recovery/11), and the check of clients' records (record/11).
- **How it showed:** It listed "a book has passed the limit", and `recovery` waited for no one.
- **Cause:** Shifts are replayed before any book, so the book was blamed for where they left the position.
- **Fix:** In each direction, a book may pass the limit by the most that the shifts from any point on have added. `recovery` names such a conflict.
- **Cost:** None.
- **Test:** `a_ledger_whose_position_a_shift_took_past_its_limit_opens_by_itself` in vats/settlement/tests/settlement/gate.rs, which failed before
  the fix.
