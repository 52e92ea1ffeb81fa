# Two rows waited for each other with every hub up

**Found by** case record/03. Two rows had one account number at different banks. Their hub was restored, and the bank moved to another. Each row then stayed `under_way` behind the other.

**Cause.** A bank asked only its present hub what had become of a pending order.

**Fix.** It asks each hub at which a sending is in doubt, also for the rows that stand in another's way. They [still waited](rows-waited-for-a-hub-that-was-left.md) while the old hub was away (W46).

**Test.** `rows_to_one_account_number_go_on_at_a_new_hub_once_the_old_one_answers`.

**Cost.** A question to each hub at which a sending is in doubt.
