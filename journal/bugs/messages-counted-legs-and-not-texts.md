# A ledger's message was bounded by its legs, and not by its cost
- **Found by:** seeds 6 to 400 of `no_mix_of_scattered_work_traps`, of which 55 trapped under [small limits](../slices-by-cost.md).
- **How it showed:** A ledger's `exchange` passed a hundredth of `crank_bytes`, and so did an escrow's slice of judging. A real message of 200 legs costs at most about 6 MB of the 32.
- **A wrong guess:** that the messages were too long. Those that trapped had only 40 to 64 items, of 20 to 32 KB in all. Each repeat among them had the ledger read another whole batch.

| Cause | Fix | Seeds that still trap |
|---|---|---|
| A round counted legs, however long its IDs and terms | It is weighed in bytes, of which a leg counts for at least 160. Ordinary payments have less, so their messages are as full as before. | 51 |
| To tell whether a repeat's first try is held takes that one's batch | Once the crank is spent, a repeat whose batch is open gets `under_way` | 6 |
| So does a recall | The same | 3 |
| So does an end whose hold is in another batch (F13) | Once the crank is spent, the ledger leaves it undone and says so. The escrow sends it again at once, and one of an earlier release after a resync. | 0 |

- **Another wrong guess:** that a ledger cannot put off an end, since later items would overtake it. Nothing needs that order: a trap already had each end sent again alone.
- **Test:** That one, which now also runs a seed of each cause.
- **Cost:** None at the default limits, which no message nears.
