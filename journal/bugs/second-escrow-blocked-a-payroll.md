# A second escrow beside the hub blocked a payroll
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** A row was refused as `no_bank`, since an escrow that had nothing to do with the hub lacked an earlier row's bank.
- **Cause:** The bank's ledger asked every escrow at the hub's kernel for a payee's other names.
- **Fix:** The bank asks its hub, which asks its own escrow.
- **Cost:** None: it is one round trip, as before.
- **Test:** `another_escrow_beside_the_hub_holds_up_no_row`, which failed before the fix.
