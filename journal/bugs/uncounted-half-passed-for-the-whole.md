# Half of an exchange whose lines had no count passed for the whole
- **Found by:** a review of the steps after a restore.
- **How it showed:** A module of 0.4 had taken part, or the `count` call had failed. The escrow and one currency's ledger were restored, and a repeat
  with only the other currency's legs was called committed.
- **Cause:** Lines with no count were taken for a pair, and nothing waited for the answer to `count`.
- **Fix:** A settlement commits only once its counts are answered. Lines with no count are taken for a pair only if neither the escrow nor their
  ledger ever ran earlier code. Otherwise they are the whole only if every connected ledger has answered, has no other leg, and is open, so has lost none.
- **Test:** `nor_does_it_if_a_module_of_0_4_took_part_and_so_nothing_says_how_many_legs_it_had` and
  `an_exchange_whose_count_fails_at_a_ledger_does_not_commit` in vats/settlement/tests/settlement/repeats.rs.
- **Cost:** Such a repeat gets an error until the ledgers reopen, so the operator compares those lines with the client's. That also holds for direct pairs at an
  escrow that was upgraded or replaced. An escrow cannot ask a ledger that step 1 of the manual has not connected.
