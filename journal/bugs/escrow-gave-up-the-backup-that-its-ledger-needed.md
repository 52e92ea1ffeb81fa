# An escrow gave up the backup that the ledger beside it needed
- **Found by:** an independent test (case proof/01).
- **How it showed:** A hub had pruned what a bank's backup lacked, so the ledger asked for a newer one. The bank's own escrow opened on the older one. The directory then refused it the newer, and the ledger waited for that escrow. Neither backup opened the ledger.
- **Cause:** Each party asked only its own counterparties whether its store was too old. A backup is of a whole kernel.
- **Fix:** Before it asks for an epoch, an escrow also has each ledger beside it ask that one's escrows. The other way round needs nothing: a ledger waits for its escrow, and its epoch stays tentative meanwhile.
- **Test:** `a_store_that_is_too_old_for_the_ledger_beside_an_escrow_gives_up_no_newer_one`.
- **Cost:** Such an escrow serves no ledger until the newer backup, or an `open_without`. A restored escrow waits 2.5 s for a ledger that is away, in place of 2 s.
- **What is left (W23):** Two parties of one kernel that have no tie, such as two ledgers, do not ask each other.
