# A reference's fingerprint changed when it broke
- **Found by:** an independent test of the core.
- **How it showed:** A vat no longer found what it had stored under that number, once the reference's home had ended or been retired.
- **Cause:** An import's fingerprint comes from its pair and name. The sweep of an ended pair erased both, and the local ID took their place.
- **Fix:** A broken import's row keeps them. One that arrives broken takes the last pair with its home's incarnation.
- **Why not its name alone:** Vats have stored today's fingerprints, and a fresh reference after a new incarnation must differ from the broken one.
- **Again:** One that arrived before its home was on the roster had no pair to go by, and got another number when it began to work.
  To keep its first number would only move the fault: a working reference would then change its number once it was dropped and came again.
  So in a new pair a reference goes by its name, and by how many pairs with that incarnation have ended here. Neither needs the pair to exist. Pairs of 0.7 keep their rule, as do those made while a copy may still run 0.7.
  A stray of 0.7 went by its local ID, which a row now keeps under its name for good.
- **Left:** One that broke under 0.7 keeps the number that it has had since. A number that 0.7 gave to a stray, and dropped, is recorded nowhere.
- **Test:** lab/sim/tests/scenarios/fingerprints.rs, each seen to fail without the fix.
