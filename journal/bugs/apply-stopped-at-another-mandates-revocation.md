# `apply` could not give a bank its mandate, once an earlier one was revoked
- **Found by:** an independent test.
- **How it showed:** A bank was restored from before its `mandate` changed in the file. Every `apply` then said to rename `hub-mandate`, which no file names, and the bank's limit could not be lowered.
- **Cause:** The restored reference was the old mandate, which the ledger's log had revoked. `apply` stopped at that, whatever the file now asked for.
- **Fix:** If the file gives the mandate another name than the last call did, `apply` makes the call. The ledger still refuses a name that was revoked by hand.
- **Test:** `apply_makes_the_files_mandate_though_the_one_that_it_had_made_before_is_revoked`, in the commands' `hubs.rs`. It revokes by hand, which leaves the same state.
- **Cost:** None.
