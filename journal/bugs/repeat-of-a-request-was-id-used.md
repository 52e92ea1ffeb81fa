# A true repeat of a request was `id_used`, if its alias had moved under 0.6
- **Found by:** reading the fix for a request's ID that was given to a second payer.
- **How it showed:** After the upgrade, the payee's bank could neither repeat the request nor learn of its end.
- **Cause:** The payer's bank checks that the account has had the alias, and 0.6 kept no former holders.
- **Fix:** The payee's bank says when its own record shows the same payer. The check is left for those that it has lost.
- **Cost:** Both banks and the hub must be of 0.7. A record that 0.6 made counts as answered.
- **Test:** `a_request_whose_alias_moved_under_0_6_can_be_repeated` in vats/payments/tests/payments/left_by_0_6.rs, which failed before the fix.
