# A storm ended with 39 receipts missing
- **Found by:** a storm against 0.5.0 with small limits and kills. The escrow's log showed fewer failures than that, so the kernel might have lost a message.
- **How it was run down:** The escrow of 0.5.0 was rebuilt with stored counts of each way in which it can be told that a receipt has failed, and run on the
  released kernel. Each storm had four kernels and about 25,000 committed legs. The first storm's seed and limits were not kept, so it was not itself repeated.

  | Outbox, overdraft and queue limits | Missing at the ledgers | Counted by the escrows | Still in their logs |
  |---|---|---|---|
  | 100, 2, 30 | 313, and 23 | 313, and 23 | 131, and 0 |
  | 100, 20, 30 | 1, and 13 | 1, and 13 | 1, and 12 |
  | 60, 2, 10 | 288 | 288 | 45 |
  | 100, 5, 60 | 72 | 72 | 72 |
  | 200, 2, 40 | 316 | 316 | 137 |
  | Four others | 0 | 0 | 0 |

- **Cause:** Not the kernel: the sender was told of every one, in the crank that sent it. The outbox was full, and so was the escrow's own queue, which refused the call
  that would have waited for room. The escrow then only wrote to its log, which a restart empties.
- **Wrong guess:** That a ledger's queue had shed them and `send_failed` was lost. `send_failed` never ran for a receipt.
- **Fix:** The escrow sends no receipts. No ledger did more than count them.
- **Test:** The drill still checks that each one-way receipt arrives once, with `--hold-swaps`.
- **Cost:** A ledger is no longer told that the other legs were applied.
