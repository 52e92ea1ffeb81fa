# A settlement that 0.4 began in a currency could not be cancelled
- **Found by:** a review of the escrow's fixes (case money/57).
- **How it showed:** After the upgrade, `vat cancel` failed with "too many items", and the money stayed on hold.
- **Cause:** A field had been dropped from a compact record in the call's arguments, which the upgrade's check does not
  cover.
- **Fix:** The field is back.
- **Test:** `a_deal_of_the_last_version_in_a_currency_can_be_cancelled` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** None.
