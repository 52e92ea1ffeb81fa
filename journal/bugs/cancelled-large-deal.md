# A cancelled large deal committed
- **Found by:** the independent test of money (money/07).
- **How it showed:** `vat cancel` succeeded, and the deal stayed funded.
- **Cause:** The call had the number of a try that a firm one had replaced.
- **Fix:** The cancel finds the firm try by its ID. One that comes between the two refunds the second.
- **Cost:** None.
- **Test:** `cancelling_a_large_deals_call_refunds_it_at_any_step`. It was seen to fail without the fix.
