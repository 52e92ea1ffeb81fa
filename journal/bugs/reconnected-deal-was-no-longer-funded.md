# A deal was no longer shown as funded after `disconnect` and `connect`
- **Found by:** the independent test of the money fixes (case money/582).
- **How it showed:** The ledger was connected again with the same mandate. The money stayed on hold, and the seller never saw `funded`.
- **Cause:** `disconnect` kept no note of the mandate, so any `connect` of that name passed for a replacement.
- **Fix:** It keeps the mandate's number.
- **Test:** `a_deal_stays_funded_if_its_ledger_is_disconnected_and_connected_with_the_same_mandate` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** A row for each disconnected name.
