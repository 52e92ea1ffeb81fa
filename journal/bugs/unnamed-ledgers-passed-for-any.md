# A ledger that the escrow could not name passed for any other
- **Found by:** a review of the escrow's fixes (cases money/91 and money/92; row 1.10).
- **How it showed:** `resolve` released direct legs that an unconnected ledger had applied. A repeat with a revoked teller, a
  stray reference or an ID of 0.3 was called committed at other ledgers.
- **Cause:** Where there was nothing to compare, the escrow assumed a match, or that the leg's ledger was among those
  connected.
- **Fix:** It keeps one table from numbers to ledgers, filled by `connect`, `revoke_teller` and the operator's `identify`. A
  number with no name matches nothing. A ruling needs each leg to be found or its ledger named, and the repeat of a paid ID
  is taken if its tellers' ledgers have the legs.
- **Test:** `direct_legs_are_not_released_until_each_ledger_has_been_asked` in
  vats/settlement/tests/settlement/lost_disks.rs; `a_revoked_teller_or_a_stray_reference_passes_for_no_other_ledger` in
  settling.rs; `so_it_does_for_direct_legs` in model.rs.
- **Cost:** A row for each revoked teller. A true repeat that cannot be compared gets an error with its status as the data.
