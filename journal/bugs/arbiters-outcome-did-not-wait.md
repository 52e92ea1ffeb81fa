# After a restore, an arbiter's `outcome` did not wait
- **Found by:** reading.
- **Cause:** Once the escrow's answer was lost, the arbiter asked for the status once, and passed on `pending`.
- **Fix:** It asks until the deal has ended or is in doubt: ever less often, and at once at the verdict.
- **Cost:** A question every 82 s for each such call.
- **Test:** `a_funded_deal_waits_for_its_ruling_or_its_term_through_a_restore_of_the_escrow_or_the_arbiter`, whose new assertion failed before the fix.
