# An offer that waited for its hub takes the funds of the queue's head (open)
- **Found by:** the last independent check of clients' records.
- **How it showed:** A payment of the lowest priority committed, and left the highest short.
- **Cause:** A first offer is sent without a look at the funds, and waits in the outbox while the queue changes.
- **Fix:** None was tried.
- **Test:** lab/known/record/01, which is expected to fail.
