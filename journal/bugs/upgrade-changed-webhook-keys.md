# An upgrade gave a row a second webhook key
- **Found by:** the independent test of the fixes (fixes/04).
- **How it showed:** A credit that came again after its ledger's upgrade from 0.6 had another key, and was booked twice.
- **Cause:** Since the fix of suspicions/10 a key names its vat, and that also went for rows that 0.6 had shown.
- **Fix:** A reader's `source` also gives the time of the upgrade, which a party logs. Rows up to then keep the keys of 0.6.
- **Cost:** Those rows can still share a key, as in 0.6. A ledger's backup of 0.6 recovers only once it is upgraded again, as an escrow's does.
- **Test:** `rows_of_0_6_keep_their_keys_through_an_upgrade_and_later_ones_name_their_vat`, which failed before the fix, and `a_restore_keeps_each_line_on_its_side_of_the_upgrade`, which came after it. None follows a bank.
- **Left:** A restore gives a new time to a bank's notice, and to a line that an escrow of 0.6 gives back. Nothing else tells such a row from a new one.
