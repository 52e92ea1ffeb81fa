# A busy escrow took a payment for a dead link
- **Found by:** the independent test of money (money/10).
- **How it showed:** It waited, and was refunded, where alone it got 429.
- **Cause:** A gathered try asked no link whether it had room.
- **Fix:** It probes each that has taken no reserve lately.
- **Cost:** At most one empty message to a link in 60 ms.
- **Test:** `a_settlement_that_has_company_is_refused_for_a_link_that_has_long_been_down`, which failed before the fix.
- **Again:** Links share 61 bits, so one that shared its bit with a busy one was not probed. Each link now keeps the time of its own probe, so a busy one also gets one in 60 ms.
  `a_dead_link_is_probed_though_its_name_shares_a_bit_with_a_busy_one` fails without that. In its first form, with a ledger that had had no settlement, it failed under any name.
