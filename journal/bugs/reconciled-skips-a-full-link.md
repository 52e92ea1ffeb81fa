# `reconciled` did not reach a ledger whose link was full, and reported success
- **Found by:** the load of the manual's recovery, with tight limits.
- **How it showed:** `reopen` was refused after `reconciled` had answered. No money was wrong.
- **Cause:** A greeting that backpressure refused was passed over.
- **Fix:** The call fails and names those ledgers. It does so in a crank of its own, so the operator's word and the other ledgers' connections stand.
- **Test:** `reconciled_fails_if_a_ledgers_link_is_full_and_may_be_repeated` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** The operator repeats the call. It keeps failing while a connected ledger's link stays full, or until that ledger is disconnected.
