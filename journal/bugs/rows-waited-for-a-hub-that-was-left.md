# A payroll's rows waited for a hub that their bank had left
- **Found by:** an earlier test (W46).
- **How it showed:** Two rows to one account number at different banks each stayed `under_way` behind the other, for as long as the old hub was away.
- **Cause:** Either might yet be paid there, under a name whose meaning the bank did not know. But it did know: a roll takes a row only if that name has the address that the payroll first had for it.
- **Fix:** A pending row that only its roll has sent counts with that address, as a paid row does.
- **Test:** `a_payrolls_rows_to_one_account_number_wait_for_the_hub_that_was_left_only_if_a_name_has_moved`, in `hubs.rs`.
- **Cost:** A map entry for each row that leaves its roll unpaid.
- **What is left:** A row that `pay_row` has sent, or one from before a restore, still holds up its namesakes until its hub answers or it is cancelled (W66).
