# A funded deal vanished though both backups had it
- **Found by:** the independent test of the fixes to the upgrade.
- **How it showed:** An escrow and a payer's ledger were restored, and the ledger still ran 0.6. The deal was dropped, and its hold freed.
- **Cause:** The escrow has a restored payer confirm its hold by a second reserve. 0.6 refuses any second reserve, and that counted as a lost hold.
- **Fix:** On that answer the deal stays pending, the escrow raises `unconfirmed_hold`, and it asks again until the ledger is upgraded.
- **Cost:** Such a deal can be neither paid nor refunded until then, and sends a message every 2 s.
- **Test:** `a_deal_that_both_backups_have_waits_for_its_payers_upgrade`, which was not run without the fix in its final form. The first case already passed, since a ledger that once was upgraded now stays closed on 0.6. That one which never was still dropped the deal was read, not seen.
