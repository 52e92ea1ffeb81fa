# A promise that was known to be fulfilled was rejected as in doubt
- **Found by:** reading the fix for [a lost flush](lost-flush-ended-an-embargo.md).
- **How it showed:** The decider was lost after it had fulfilled the promise and answered every call that was pipelined on it. The asker still rejected it.
- **Cause:** Only the flush could end an embargo, and that leaves a round trip after the resolution.
- **Fix:** A promise's row names its last pipelined call. If that call has run, all earlier ones have arrived, so its answer ends the embargo too (`vats/embargo.rs`).
- **Not chosen:** Always fulfilling it lets a later call overtake one that a retired decider still passes on. Waiting for a canvass would make a promise depend on every member.
- **Cost:** A few bytes in the row of a promise that has had calls pipelined on it.
- **Left:** While that last call is itself in doubt, so is the promise, as it would be had its resolution been lost with the decider. It also waits while that call is behind a cut between two other kernels.
  Awaiting a promise before calling it avoids both.
- **Test:** lab/sim/tests/scenarios/embargoes.rs. The first was seen to fail without the fix, and the others are expected failures.
