# After its escrow's move, a deal waited for a ledger that was cut off
- **Found by:** the independent test of money (case money/152).
- **How it showed:** Its refund did not free the hold at the other ledger, and nothing was listed.
- **Cause:** It asked after every hold, and waited for every answer.
- **Fix:** After a second, the word of one ledger on another kernel is enough. Its hold works only if the incarnation was kept, and
  then no peer has seen past the store.
- **Test:** `after_its_escrows_move_a_deal_is_refunded_though_one_ledger_is_cut_off` in vats/settlement/tests/settlement/waiting.rs.
- **Cost:** It still waits for all if no such ledger has answered in that second.
