# A renamed bank could not pay, and was told that it owed nothing
- **Found by:** cases user/03, user/04 and reports/02.
- **Cause:** A new name was admitted and never connected. Windows were filtered by the caller's present name, and hubs' parts were added up by name.
- **Fix:** A change of name is refused, and `enlist` carries the name that the file gives. For banks that were renamed earlier, windows go by the ledger's address.
- **Tests:** `a_name_or_a_bank_that_is_taken_is_refused_and_nothing_changes`, `an_upgraded_hub_stops_wrong_pairs_and_knows_a_renamed_banks_windows` and `two_ledgers_that_hubs_have_under_one_name_have_a_position_each`.
- **Cost:** Each answer about a window asks the escrow for the addresses of its positions. A scheme's sum takes one more round trip.
