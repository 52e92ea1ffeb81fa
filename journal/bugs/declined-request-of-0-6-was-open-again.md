# A request that was declined under 0.6 was open again after restores
- **Found by:** the independent test of the fixes to the upgrade.
- **How it showed:** Both banks were upgraded, and restored from before the request. A repeat said `open`, and the payer was asked again. No money moved.
- **Cause:** The upgrade noted neither requests nor queued orders that had ended, and a ledger keeps only that their IDs were refunded.
- **Fix:** It notes each of those that is not paid. A note of a request's end also says whose it was.
- **Cost:** One note for each, once.
- **Test:** `what_0_6_declined_or_cancelled_stays_ended_after_restores`, which failed before the fix.
