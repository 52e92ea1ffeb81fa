# A witness's fact could overtake a reserve
- **Found by:** reading. It has not been seen to happen.
- **How it would show:** A ledger's backup falls between the two messages. Once restored it asks for no try before its last, and so lacks the reserve's leg.
- **Cause:** A crank that sent queued tries began its search for a witness before it sent their reserves.
- **Fix:** It sends the reserves first.
- **Test:** `no_fact_overtakes_a_reserve_on_its_way_to_the_witness` checks that order. It passes without the fix too, since it does not get a reserve and a later try's fact into one round.
- **Cost:** None.
