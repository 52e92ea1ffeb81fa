# An escrow that had neither witness nor directory opened without its settlement
- **Found by:** the work on witnesses, which left it open.
- **How it showed:** A commit within one kernel vanished in a restore, and nothing said so.
- **Cause:** The escrow logged that it did without witnesses, but answered before the directory had that.
- **Fix:** Such settlements wait for the directory's receipt, as they would for a witness, until one has come.
- **Cost:** One round trip, once. With the directory away they wait, and after 10 s new ones are refused.
- **Test:** `with_no_witness_the_first_settlement_waits_until_the_directory_knows_that`, which failed before the fix. It went when [the directory became the witness](settlement-with-no-ledger-elsewhere-vanished.md).
- **Left:** A restore still loses such settlements, and says so. The only other kernel is the directory's, which no payment may need.
