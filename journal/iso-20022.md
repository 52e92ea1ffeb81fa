# ISO 20022

**Problem.** Tried as a bank would, nothing spoke the industry's messages. Accounts in a bank's own core gave a payment 8 KB of details, an offer and a deadline, so a translator became possible.
It had to pay once whatever is repeated or killed, change no field, and send nothing invalid.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a core receives | It fetches pages, by a cursor of its own. The worker stores nothing, and has one port and one secret. | Posting to the core, as the webhook worker does, needs a cursor on the worker's disk, signatures, and a second server. The core must save its place with its effects anyway. |
| How fields travel | The whole document, in one fixed form, as the details' `data` | A struct for each type loses what it lacks: one schema has about 400 elements. The bytes as sent make a repeat with other prefixes or line ends a clash. Compression would make the hash depend on a library's version, and hide the document from a core that reads JSON. |
| A payment's ID | A version 7 UUID: the settlement date, and a hash of `TxId`, `UETR` or `MsgId` | With the sender's BIC in it, a repeat that spells the BIC otherwise, or a change of the table, would pay twice. An ID is its paying account's own already. The price is that banks share IDs, so a payee cannot find one that over 100 banks used on one day, and says so. |
| `UETR` or `MsgId` first | `UETR` | A message that is sent again under a new header would pay twice. |
| Validity | About 250 lines check the subset of XML Schema that ISO generates, from files that the operator supplies | The schemas cannot be shipped, and a table made from them would be a copy. libxml2 would add C and a second parse to the one program. To check only what is read lets one bank's fault reach another's core, which is what happens with no `--schemas`. |
| Refusals | admi.002, which says nothing of a payment | `RJCT` is final. A repeat that the worker turns down, say after its table has changed, may have been paid. |
| An inquiry that finds nothing | `PDNG` with `NOOR` | Real schemes say `RJCT`. Here the payment may still be on its way through another worker, or waiting out a failover. |
| Several transactions in a message | Refused; an envelope carries many messages | To split one changes its header's count and total. Instant schemes allow only one. |
| A return's part | The part that has its `RtrId`, or else the next | To try parts in turn was the first plan. The bank answers a known part of the same amount with its old outcome, so a second return of 5.00 would have been told `ACSC` and paid nothing. Hence `returns(id)`. |

Found by reading, after the tests had passed: a restore loses whose a refunded part was. Another return then takes that number, and a repeat of the first, which was told `RJCT`, takes the next and is paid.
So `returns` also says when the bank was restored, and a payment from before that with a refunded part takes no new return.

## Outside checks

`lab/iso20022/check`, with three copies of each kernel:

| Check | Result |
|---|---|
| Fedwire's 32 pacs.008 and 6 pacs.004 samples | Each arrived with no field changed, and its repeat moved nothing |
| The worker's check against lxml, on samples with one element removed, doubled, moved or garbled | They agree on all 5,913, of which 4,375 are invalid |
| Everything that a worker answered, by ISO's schemas in lxml | All 116,767 documents are valid, of six kinds |
| 14,000 payments and inquiries, while the payer's, the hub's and the payee's leader are killed | No answer differs from the end that the payee had |
| A day's camt.053, read by pycamt | Its entries lead from the opening balance to the ledger's closing one, and each had a camt.054 |

The samples were a wrong guess: 29 share one UETR, and 7 one `MsgId`, with different contents. At one bank they are clashes, as they should be. So the check gives each a bank of its own.
None has a `TxId`, and their pacs.028 has no settlement date, which is why the worker searches by each identifier and over several days.

## Speed

`vatkeep-lab bench iso20022`: one bank pays another, each payment a request of its own, and both cores follow their feeds. A payment is two messages at its payer's worker and three at its payee's, with answers not counted.
Runs took 4 s, with 30 to 60 busy threads of others on 32 cores, so they vary twofold.

| | Payments a second | Messages a second at the payer's worker | At the payee's | CPU a payment at each, µs |
|---|---|---|---|---|
| No schemas, 6 runs | 4,200 to 9,900 | 8,500 to 19,900; one run under 10,000 | 12,700 to 29,800 | 120 to 187; 70 to 102 |
| With schemas, 6 runs | 4,500 to 7,600 | 9,000 to 15,300; three under 10,000 | 13,500 to 22,900 | 116 to 219; 62 to 126 |
| Three copies, no schemas, 1 run | 5,100 | 10,200 | 15,300 | 197; 107 |

The kernels took 180 to 350 µs a payment together, with one copy. No run reached 10,000 payments a second, and none was on a quiet machine.

The worker's profile is flat: the system takes 23%, and no function over 6%. The hub's kernel was the busiest thread, so nothing was tuned.
The next gain would be for an end's row to carry only its references. Now each end brings its whole document through the bank's feed again, to be parsed for five fields.
