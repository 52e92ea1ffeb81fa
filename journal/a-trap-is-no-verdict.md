# What the escrow does when a shared message fails

**The problem.** One message has up to 200 tries. When a ledger trapped at it, all were refunded for good: 236 of 250 strangers' payments in case money/01. The trap itself can be removed, but the next one cannot be foreseen, and an escrow talks to ledgers of earlier releases.

| Option | What became of it |
|---|---|
| Fail them all, as errors to repeat | The least change, and it uses up no ID. But strangers are still refused, and their repeats may meet the same try again. Kept only for a try that fails alone. |
| Send the same reserves again | The first guess, and unsafe. They would follow later tries' reserves. A restored ledger asks only for the tries after its last, so it would lose a commit that had come late. |
| New tries, in halves | Not built. One bad try in 200 takes 8 rounds, each with a trap that reads 32 MiB and throttles the ledger. In limits/03 the bad ones are one in 25, so most groups would fail until they are small. |
| **New tries, each alone** | One round, and one trap for each bad try. It costs up to 200 small messages. |

The rules could already replace a try with another under the same ID, for a reserve that a ledger puts off. A failed shared reserve takes that path, so the recovery model's proof of it holds. The new try is not firm, since a ledger has yet to agree.
Ends may be repeated, so they just go again alone. One that traps even then is repeated with pauses, and its link stays open.

A message that has later tries is never sent ahead of a lone one, and none follows one that backpressure has refused.

With the ledger that still traps, money/01 then had 250 of 250 strangers' payments committed, and limits/03 20,000 of 20,000.

**What is left.** A reserve that goes again comes after those that left meanwhile, so a later payment of the same account may take its funds.
