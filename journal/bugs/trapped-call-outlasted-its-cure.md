# A call that had trapped stayed stopped through the upgrade that cured it
- **Found by:** cases money/03 and limits/01, run on the earlier release and then upgraded.
- **How it showed:** 2,000 settlements stayed on hold after the upgrade, until `vatkeep vat retry`.
- **Cause:** An upgrade offered the new code every suspended call but those that were kept after a trap.
- **Fix:** It offers those too. A vat that does not take one over leaves it for the operator, as before.
- **Test:** `work_that_trapped_at_the_escrow_goes_on_at_its_upgrade`, in `escrow_rules.rs`.
- **Cost:** None. To end such a call, cancel it before the upgrade.
