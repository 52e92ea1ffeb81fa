# A deal that 0.6 had funded vanished in a restore
- **Found by:** the independent test of deals (deals/04).
- **How it showed:** An escrow beside a ledger was upgraded, and restored from before a funded deal. It opened by itself, with neither the deal nor its hold.
- **Cause:** No number is free for such a deal's mark, so no other kernel knew that the ledger beside the escrow had agreed.
- **Fix:** The upgrade logs the terms of each such deal, also of one within the kernel, and a recovery rebuilds it from there. One that is funded only after the upgrade is called so once the directory has it.
- **Cost:** One act in the log, and one short row, for each deal that is open at the upgrade.
- **Test:** The last three in vats/settlement/tests/settlement/left_by_0_6.rs. Two failed without the fix. The third, of a deal that is funded later, was not seen to in its final form.
