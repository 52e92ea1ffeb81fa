# An upgrade gave a row a second webhook key
- **Found by:** the independent test of the fixes (fixes/04).
- **How it showed:** A credit that came again after its ledger's upgrade from 0.6 had another key, and was booked twice.
- **Cause:** Since the fix of suspicions/10 a key names its vat, and that also went for rows that 0.6 had shown.
- **Fix:** A reader's `source` also gives the time of the upgrade, which a party logs. Rows up to then keep the keys of 0.6.
- **Cost:** Those rows can still share a key, as in 0.6. A ledger's backup of 0.6 recovers only once it is upgraded again, as an escrow's does.
- **Test:** `rows_of_0_6_keep_their_keys_through_an_upgrade_and_later_ones_name_their_vat`, which failed before the fix, and `a_restore_keeps_each_line_on_its_side_of_the_upgrade`, which came after it. None follows a bank.
- **Left:** A restore gives a new time to a bank's notice, and to a line that an escrow of 0.6 gives back. Nothing else tells such a row from a new one.
- **Later:** A worker of 0.6 that outlasted an upgrade by 0.7 went on with its keys, and left the same files as one of 0.7. A worker that inherits such a cursor now counts every row
  from that upgrade to its take-over as in doubt: it stops, and with `--both-keys` posts both. A bank also says that it has run 0.6 and may have been restored, which covers a backup with no notice.
  The price is a stop for users whose last worker was of 0.7. Posting both keys unasked was rejected, since a receiver that reads only `key` would still book the row twice.
  Tests: `a_row_that_a_worker_of_0_6_may_have_shown_after_an_upgrade_to_0_7_is_in_doubt`, which was an expected failure, and `a_worker_stops_so_too_if_the_backup_of_0_6_had_no_notice`.
- **Last (E17):** A bank of 0.7 that kept no notice of 0.6 answers like one that never ran 0.6, and the worker believed it. With an inherited cursor its notices are now in doubt until it is upgraded.
  It then says whether it has run 0.6, and if it has not, the doubt is dropped. Doubting only the notices that it holds at the take-over is not exact: an earlier restore may have lost one that comes again later,
  and 0.7 does not tell of restores. The top bit of its cursors rules one out for half of all banks, by chance, which no operator could plan on.
  Test: `a_notice_that_a_worker_of_0_6_may_have_shown_is_in_doubt_while_its_bank_runs_0_7`.
