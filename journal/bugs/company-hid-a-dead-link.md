# A busy escrow took a payment for a dead link
- **Found by:** the independent test of money (money/10).
- **How it showed:** It waited, and was refunded, where alone it got 429.
- **Cause:** A gathered try asked no link whether it had room.
- **Fix:** It probes each that has taken no reserve lately.
- **Cost:** At most one empty message to a link in 60 ms.
- **Test:** `a_settlement_that_has_company_is_refused_for_a_link_that_has_long_been_down`, which failed before the fix.
- **Left:** Links share 61 bits, so one that shares its bit with a busy one is not probed. Its first commit group then waits as before.
