# Another settlement's hold refunded a payment as `overflow`
- **Found by:** the independent test of money (money/12).
- **How it showed:** The outcome depended on the order of the legs.
- **Cause:** One account's room was weighed against the credits to all, and an unlimited payer's was not weighed.
- **Fix:** Each account and direction is weighed by itself.
- **Cost:** None.
- **Test:** `another_settlements_hold_near_an_accounts_bound_refunds_nothing`, which failed before the fix.
