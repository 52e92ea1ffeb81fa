# Cancelling one payment refunded dozens of others
- **Found by:** the independent test by a first user (user/29).
- **How it showed:** `vat cancel` of the call that `why` named refunded 53 others for good.
- **Cause:** The handler refunded every try that shared the call.
- **Fix:** It refuses a call with several undecided tries, and says how many. The root's new `cancel` refunds one by its ID.
- **Cost:** One method. The test that required a whole batch to be refunded is replaced by this one.
- **Test:** `a_call_that_many_settlements_share_is_not_cancelled_but_each_can_be` in vats/settlement/tests/settlement/loose_ends.rs, which failed before the
  fix.
