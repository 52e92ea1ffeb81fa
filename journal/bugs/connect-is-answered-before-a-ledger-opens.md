# Settlements were refused just after a rebuilt ledger was connected (W69, open)
- **Found by:** the workload `lost-disks`, once in 12 runs on four crowded cores.
- **How it showed:** Every escrow's `connect_all` had been answered, and two went on giving `ledger_unavailable` for 0.9 s. The books were exact.
- **Cause, by reading:** A `connect` waits until the ledger has that escrow's book. The ledger opens only once it has every book, and has confirmed its epoch. Until then it turns back refunds, and each makes its escrow begin a session, which pauses first. One of those can outlast the opening.
- **Wrong guesses:** That the ledger had not yet heard from its directory: it then refuses the `join`. And that it had had its book just before the `join`, in a session that had yet to end. A fix for that was built, but its test passed without it at each of 60 steps, since the book's answer comes first on the link.
