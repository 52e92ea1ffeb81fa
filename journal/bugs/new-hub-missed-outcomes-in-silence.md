# A hub that was deployed again missed pruned outcomes in silence

- **Found by:** a review of the hub.
- **How it showed:** Its first window lacked payments, with no alarm.
- **Cause:** It took a hub that had closed no window for the escrow's first.
- **Fix:** One whose log has members raises `missed_outcomes` too.
- **Cost:** None.
- **Test:** `a_hub_that_finds_outcomes_pruned_says_so` in vats/payments/tests/payments/losses.rs, which was seen to
  fail without the fix.
