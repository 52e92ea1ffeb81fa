# An escrow that replaced a lost one under a new name paid an ID again
- **Found by:** the independent tests of money and of the operator's tools (cases money/430 and operator/500).
- **How it showed:** The escrow's kernel had been emptied under 0.4.0, had a new ID, or was put back from a directory that had never run.
  The replacement drew a new name, `check` said OK, and a repeated ID was paid twice.
- **Cause:** Only the escrow's own kernel was asked whether anything had been lost, and such a kernel cannot know.
- **Fix:** The ledgers know which escrows they have served, and one that still answers has not been replaced. A greeting under a new name
  is taken only if every earlier escrow's witness answers, or on an operator's word. Direct legs have no greeting, so each of a
  newcomer's asks the earlier escrows that have its ID. `replace` now works on an escrow that has a drawn name and has settled nothing.
  Asking an operator about every second escrow was simpler, but the answer would end up in network files, and be given to replacements too.
- **Test:** vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** A first `connect` waits up to 10 s for the earlier escrows, and needs one more call if any is lost or cut off. Each reserve of a ledger's second or later
  escrow makes one more look-up, or two if that escrow never greeted. The ledger has `admit`. A ledger module of 0.4 asks nothing.
