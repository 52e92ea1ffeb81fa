# A repeat at other ledgers was called committed if only one try had direct legs
- **Found by:** a review of the escrow's fixes (case money/53).
- **How it showed:** An ID that was paid at two ledgers' roots was answered as committed for tellers of two others.
- **Cause:** A ledger that could not be compared with the recorded one passed for it.
- **Fix:** A teller is compared by its mandate, and what differs is refused with the status as its data.
- **Test:** `a_repeat_that_names_its_ledgers_in_the_other_way_is_not_taken_on_trust` in
  vats/settlement/tests/settlement/settling.rs.
- **Cost:** A true repeat may get that error too, if the escrow cannot compare its ledgers.
