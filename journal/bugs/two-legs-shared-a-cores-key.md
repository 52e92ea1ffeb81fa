# A core's feed gave two credits one key, or one credit two
- **Found by:** an independent test (cases libraries/04 and libraries/01).
- **How it showed:** Settlements credited the settlement account by two names of its ledger, and 800 commits had 485 keys. And of two lines with one made-up reference, a restore gave the other the offer's key, so one was booked twice.
- **Cause:** Lines that look alike were told apart by counting those that follow each other. Each name's legs are a try of their own, so others' lines come between.
- **Fix:** The bank stores the count, for a settlement of three legs or more. Lines that compete for an offer's key are counted under that key, so their keys are the same in any order. To put the ledger's name in the key would have changed keys that cores have.
- **Test:** `a_cores_commits_add_up_to_its_balance_in_whatever_order_a_restore_brings_their_lines`, in `identities.rs`.
- **Cost:** Two rows for each such settlement, until a day after its rows are pruned.
- **What was left:** [amounts that changed places, and ISO 20022's references](legs-by-two-names-changed-places.md).
