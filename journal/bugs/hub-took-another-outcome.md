# After a hub's outage, a payment that was never made was `committed`

- **Found by:** the independent test of banks (banks/15).
- **How it showed:** Its ID had been paid before, to another payee.
- **Cause:** After its timeout the hub took the ID's status for this payment's outcome.
- **Fix:** Once the status is final it repeats `settle`, which compares the terms.
- **Cost:** One more call after a timeout.
- **Test:** `a_hub_that_times_out_takes_no_other_payments_outcome` in vats/payments/tests/payments/races.rs, which
  was seen to fail without the fix. A test that crashed the real escrow at each step did not meet the race.
