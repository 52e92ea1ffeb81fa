# A file called paid items refused, and outlived its teller
- **Found by:** a review of the new payment path, on real processes.
- **How it showed:** An escrow was restored in the middle of a file, and a ledger stayed away past the timeout. 5,750 items that had been paid were listed as
  refused, which the manual said had moved nothing. A file also went on debiting after its teller was revoked.
- **Cause:** A passing refusal became final after the timeout. The teller was checked only at the submission.
- **Fix:** Such an item is tried until it has an outcome. Each chunk checks the teller again.
- **Test:** the last two in vats/settlement/tests/settlement/files.rs.
- **Cost:** A file is not done while one of its ledgers is away, unless its teller is revoked.
