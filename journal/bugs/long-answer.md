# A ledger's long answer froze others' payments
- **Found by:** the independent test of money (money/11).
- **How it showed:** A million objections trapped a shared flight.
- **Cause:** Any answer was unpacked.
- **Fix:** One with more objections or bytes than its items need fails its batch. A welcome's currency is bounded too. The sum over a flight is not.
- **Cost:** None.
- **Test:** `a_long_answer_holds_up_no_other_settlement_of_its_flight`. At first it passed without the fix. It now also requires the refusal, and was seen to fail.
