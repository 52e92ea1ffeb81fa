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
- **A third time:** While a copy could still run 0.7, new code followed 0.7's rule, and so had its fault. No number for a stray is right then, since 0.7 would give another once it works.
  So a stray that awaits its home has none, and asking fails the crank. If it comes to work first it goes by its pair, and if the upgrade ends first, by its local ID.
  The row that keeps an ID is now among the strays, under a secret name, since 0.7 cannot open a store with a new table. A rumour that is refuted and heard again had the same fault, and goes by its first pair.
- **Why not always the local ID:** A copy of 0.7 that led next would contradict it, for a reference that no vat had asked about while it was broken.
- **Left:** [What 0.7 itself answered](../no-cure.md). One that broke under 0.7 keeps the number that it has had since, while it is held.
- **Test:** lab/sim/tests/scenarios/fingerprints.rs, each seen to fail without the fix.
