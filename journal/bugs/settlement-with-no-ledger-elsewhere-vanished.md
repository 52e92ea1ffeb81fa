# An escrow with no ledger elsewhere lost its settlements with its disk
- **Found by:** the independent test of ledgers. It was a known issue.
- **Cause:** Only a ledger could be a witness, so such an escrow did without.
- **Fix:** It logs each fact, and says or applies it only once the directory has that. To refuse would have left a lone bank unable ever to pay.
- **Cost:** Its settlements take a round trip to the directory, and up to 25 ms more under load, and wait while that is away. Each stays in the log for ever, at both. Connecting any ledger elsewhere ends that. It was not measured.
- **Test:** The two that begin `with_no_ledger_elsewhere` in vats/settlement/tests/settlement/witnessed.rs. Both failed before the fix, the one of steps for a call that was left waiting.
- **Left:** With no directory at another kernel either, there is nowhere to keep it.
