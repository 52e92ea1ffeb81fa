# A cursor did not say whose it was, or that it was filtered
- **Found by:** the independent test as a user (user/24, user/27).
- **How it showed:** Another vat's cursor was called a restore, so a back office took back every line. A filtered page's cursor pruned outcomes that no one had read.
- **Cause:** A cursor had only a row and its history.
- **Fix:** It has a digest of its vat's address, and a mark if it is filtered, which `prune` refuses.
- **Cost:** A cursor is nine bytes longer.
- **Test:** vats/settlement/tests/settlement/cursors.rs, which failed before the fix.
