# `reconciled` does not reach a ledger whose link is full (open)
- **Found by:** the load of the manual's recovery, with tight limits.
- **How it showed:** `reopen` was refused after `reconciled` had answered. Its error says to call that again, which works. No money is wrong.
- **Cause:** A greeting that backpressure refuses is not sent again.
- **Tried:** Nothing yet. A call of the escrow's own could wait for room and greet again, if the history is still the same.
- **Test:** `known_issue_reconciled_does_not_reach_a_ledger_whose_link_is_full` in examples/settlement/tests/settlement/closed.rs.
