# A ledger's message was bounded by its legs, and not by its cost
- **Found by:** seeds 6 to 400 of `no_mix_of_scattered_work_traps`, of which 55 trapped under [small limits](../slices-by-cost.md).
- **How it showed:** A ledger's `exchange` passed a hundredth of `crank_bytes`, and so did an escrow's slice of judging. A real message of 200 legs costs at most about 6 MB of the 32.
- **A wrong guess:** that the messages were too long. Those that trapped had only 40 to 64 items, of 20 to 32 KB in all. Each repeat among them had the ledger read another whole batch.

| Cause | Fix | Seeds that still trap |
|---|---|---|
| A round counted legs, however long its IDs and terms | It is weighed in bytes, of which a leg counts for at least 160. Ordinary payments have less, so their messages are as full as before. | 51 |
| To tell whether a repeat's first try is held takes that one's batch | Once the crank is spent, a repeat whose batch is open gets `under_way` | 6 |
| So does a recall | The same | 3 |

- **What is left (F13):** Seeds 13, 121 and 259, whose ends are each in another batch. An end cannot be refused, and a ledger cannot put off the rest of a message, since later ones would overtake it. An escrow could send ten late ends in a message, but every drain after an outage would then take twenty times the messages, for a limit that no default reaches.
- **Test:** That one, which now also runs a seed of each cause.
