# Messages and slices counted legs, and not texts
- **Found by:** seeds 6 to 400 of `no_mix_of_scattered_work_traps`, of which 55 trapped under [small limits](../slices-by-cost.md).
- **How it showed:** A ledger's `exchange` passed a hundredth of `crank_bytes`, and so did an escrow's slice of judging. No real limit was near.
- **Cause:** A round had 200 legs, however long its IDs and terms were. Only memos and notes counted as bytes.
- **Fix:** A round is weighed in bytes, of which a leg counts for at least 160. Ordinary payments have less than that, so their messages are as full as before.
- **Rejected:** A ledger cannot end a message by its cost, since later messages would overtake the rest. Smaller messages only under small limits would have hidden what the test is for.
- **Test:** That one, which now runs the seeds that failed.
