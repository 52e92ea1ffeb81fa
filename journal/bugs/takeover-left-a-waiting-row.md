# An upgrade of the escrow left a row and a promise for each deal whose `when` was met meanwhile
- **Found by:** the independent record of clients' requests (case clients/321).
- **How it showed:** After all had settled, thousands of promises stayed open for a year, and their rows held the `when` for good.
- **Cause:** Only the call that wrote the row removed it, and the takeover replaced that call.
- **Fix:** The takeover removes it.
- **Test:** `a_deal_that_is_taken_over_as_its_condition_is_met_leaves_no_promise_open` in
  vats/settlement/tests/settlement/waiting.rs.
- **Cost:** None.
