# A stranger had the directory shut out a ledger
- **Found by:** the independent test of suspicions (suspicions/08).
- **How it showed:** After a move of the directory, a false roll stopped its payments for good.
- **Cause:** Anyone's word set a party's epoch.
- **Fix:** Only a counterparty that the party names can fence it, and only so far that a restore cures it. Such a counterparty can still lie; signed epochs were not tried.
- **Cost:** Two maps.
- **Test:** `a_strangers_word_to_a_moved_directory_shuts_out_no_ledger`. It was seen to fail without the fix.
