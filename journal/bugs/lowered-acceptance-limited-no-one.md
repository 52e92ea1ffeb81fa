# A lower `accept` limited no member that had already paid
- **Found by:** the independent test as a user (user/02).
- **How it showed:** After `accept = 100`, and with no `accept`, a member paid in 4,000.
- **Cause:** A claim copied the acceptance into a mandate once.
- **Fix:** The ledger logs which mandates were claimed, and `accept_members` changes those, 200 to a crank. `mandate` and `refuse` take one out. Version 0.6 kept no such mark, so its mandates count as claimed if they have the terms of the acceptance that is being replaced.
- **Cost:** A row and an act for each member.
- **Test:** `the_mandates_that_members_have_claimed_follow_the_acceptance_and_those_set_by_hand_do_not` in vats/settlement/tests/settlement/by_name.rs. The same check in `a_file_opens_vats_to_payments_by_name_with_no_reference_and_closes_them_again` was seen to fail on the program without the fix.
