# A true repeat of a paid request was `id_used` after an upgrade
- **Found by:** a lead of the independent tests, from restores in the middle of an upgrade.
- **How it showed:** A bank of 0.6 was restored from before a request that had been paid, and was then upgraded. The repeat was refused.
- **Cause:** Only a line is left of such a request. The bank compared the payer's bank with a map that 0.6 never wrote.
- **Fix:** It reads the line itself.
- **Cost:** Such a repeat makes two look-ups for each bank whose requests 0.6 had seen paid.
- **Test:** `a_paid_request_that_0_6_had_lost_in_a_restore_can_be_repeated`, which failed before the fix.
- **Left:** Once that line is pruned, the repeat is still refused. So is one whose alias moved under 0.6, which kept no former holders; no fix has been tried, and it has a `known_issue_` test.
