# A spare escrow paid a lost one's ID again
- **Found by:** two expected failures of 0.5.0.
- **How it showed:** 250 was paid twice, with no alarm.
- **Cause:** a ledger knew a leg by its escrow's name.
- **Fix:** [the paying account's ledger owns the ID](../payer-owns-the-id.md).
- **Test:** vats/settlement/tests/settlement/elsewhere.rs, and left_by_0_5.rs beside it.
- **Cost:** One more row for each paying account of a settlement.
