# One absent kernel stopped a bank's payments within itself
- **Found by:** the independent test of clients' records.
- **How it showed:** A bank that had paid one other stayed pending, with money on hold, while that one was down or suspended or had revoked its mandate. A bank that had paid none stopped with the directory.
- **Cause:** The directory was a witness only if no ledger elsewhere was connected, and no ledger was connected only to be one.
- **Fix:** After a refusal or a second's silence the facts go in the log too, and the first to confirm them is the witness. An escrow that pays by name, and has no ledger elsewhere, asks the directory for a neighbour and connects it.
- **Not chosen:** To take any member that is in reach. A restored escrow must hear from every kernel that may have a fact, and it learns of those from its log. A witness that was found while the directory was away would be in no log, so a restore would have to wait for every member.
  To let several copies do without a witness. A restore follows the loss of all of them, and would then undo these payments and no others.
- **Cost:** For its first 30 s, an outage of the only witness adds a second to each such payment. After that the link refuses the question at once. The log grows by each payment meanwhile. A restored bank waits for its neighbour, as for any ledger that it has connected.
- **Left:** A bank that reaches neither the directory nor any ledger that it has connected still waits.
- **Tests:** vats/settlement/tests/settlement/absent.rs. The first and the last failed without the fix, and the second shows that the log is left once a ledger serves.
