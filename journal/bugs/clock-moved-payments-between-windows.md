# A restore moved payments into a closed window

- **Found by:** the independent test of clients' records (record/03).
- **How it showed:** After the hub's clock was set back, a restored window listed a payment that its positions lacked.
- **Cause:** A cut compared wall times of submission.
- **Fix:** It compares the numbers of tries, which a recovery keeps. Cuts that 0.6 made still go by time.
- **Cost:** A hub needs an escrow of 0.7.
- **Test:** `a_clock_that_is_set_back_moves_no_payment_between_windows` in vats/payments/tests/payments/windows.rs,
  which was seen to fail without the fix.
- **Windows of 0.6:** Their positions are right, but a restore may have misfiled their payments. The hub adds up each such window once, and lists the payments of neither it nor the next if they miss its positions. The test is `a_window_that_a_restore_of_0_6_misfiled_does_not_list_the_wrong_payments`.
