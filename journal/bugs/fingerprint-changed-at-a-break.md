# A reference's fingerprint changed when it broke
- **Found by:** an independent test of the core.
- **How it showed:** A vat no longer found what it had stored under that number, once the reference's home had ended or been retired.
- **Cause:** An import's fingerprint comes from its pair and name. The sweep of an ended pair erased both, and the local ID took their place.
- **Fix:** A broken import's row keeps them. One that arrives broken takes the last pair with its home's incarnation.
- **Why not its name alone:** Vats have stored today's fingerprints, and a fresh reference after a new incarnation must differ from the broken one.
- **Left:** One that broke under 0.7 keeps the number that it has had since. One that arrived before its home was on the roster gets another when it begins to work, which has an expected failure.
  To keep its first number would only move the fault: a working reference would then change its number once it was dropped and came again. The cure is to go by the name alone in each new pair, which needs a flag in the pair's row.
- **Test:** lab/sim/tests/scenarios/fingerprints.rs, both seen to fail without the fix.
