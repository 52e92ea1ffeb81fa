# A prune chased the acts that it had put off
- **Found by:** seed 71 of `no_mix_of_scattered_work_traps`.
- **How it showed:** `prune` was never `done`, beside ledgers that were cut off.
- **Cause:** An act whose tries are still kept is looked at again a second later. With a short `keep_for` and more such acts than one call takes, the first were due again before the last had been seen.
- **Fix:** Once a pass has put an act off, it keeps its horizon until it is done.
- **Test:** That seed.
- **Cost:** What falls due during a pass waits for the next.
