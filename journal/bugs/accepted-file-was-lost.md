# An accepted file stopped part-paid, and the escrow denied having had it
- **Found by:** the independent test of admitted limits (admitted/05).
- **How it showed:** After one lost disk, 2,236 of 40,000 items were paid, and `file` gave `null`.
- **Cause:** Only the escrow kept a file. Its ledgers had just the items that had begun.
- **Fix:** The log has each file's terms, items and refusals, and a recovery goes through it again. No refused item is paid unasked, and a revoked teller still
  stops it. No item is refused while a ledger has yet to report. To log only an ID and a count would have made the loss loud, but not undone it.
- **Cost:** `submit_file`, and a page of outcomes with a refusal, wait for the directory, and give an error to repeat while it is away. The items are paid
  regardless. The log is never pruned, so it grows by some 10 bytes and the reference for each item, at the escrow and at the directory.
- **Test:** The four in vats/settlement/tests/settlement/lost_files.rs, which failed before the fix.
