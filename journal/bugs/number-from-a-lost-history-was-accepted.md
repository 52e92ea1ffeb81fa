# A plain number from a lost history was accepted as a cursor
- **Found by:** the independent test of the clients and money (case money/482).
- **How it showed:** An escrow was restored from before its first outcome. A follower that kept a row's number skipped the new rows below it.
- **Cause:** A feed notes a history as it writes a row, so it had no sign of the first.
- **Fix:** A number is accepted only in the kernel's first history.
- **Test:** `a_number_is_refused_after_a_restore_to_before_the_first_row` in vats/settlement/tests/settlement/back_office.rs.
- **Cost:** A vat that is deployed after a restore takes no numbers either, only the `next` of a page.
