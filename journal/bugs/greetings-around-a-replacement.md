# Four gaps in the greetings around a replacement
- **Found by:** the independent test of the money fixes (cases money/661 to 664).
- **How it showed:** An escrow that was restored from before its `replace` paid an ID again. A replacement ledger stayed open if it had first been connected under another name, or if its
  `connect` was under way at `replace`. `reconciled` left a replaced escrow's holds unlisted.
- **Cause:** A ledger knew only which names had greeted it. `connect` did not look again after its wait, and `reconciled` sent no witness.
- **Fix:** A ledger notes what each escrow calls it, and refuses a name whose witness has since greeted under another. A greeting counts only if the escrow's name and history have not
  changed meanwhile. `reconciled` sends the witness.
- **Test:** `reconciled_has_a_replaced_escrows_holds_listed_as_connect_does` and the two after it, in vats/settlement/tests/settlement/newcomers.rs;
  `so_it_is_if_that_escrow_has_first_connected_it_under_another_name_or_been_admitted` in closed.rs.
- **Cost:** `greet` has a sixth argument. `reconciled` waits 20 s for a ledger that is cut off. A ledger misses the change of name if the escrow was also restored between its last greeting and `replace`.
