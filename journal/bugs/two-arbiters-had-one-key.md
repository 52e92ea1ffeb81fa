# Arbiters that were deployed after two restores had one key
- **Found by:** the independent test of money, once.
- **How it showed:** A backup was restored twice, and each time a new arbiter was deployed. Both had the same `key`, so one's deal could be taken for a repeat of the other's.
- **Cause:** The key was the arbiter's fingerprint of itself: a hash of the kernel's secret, the vat's number and the object's. A restore keeps the first and hands out the others again.
- **Fix:** The key is drawn as the arbiter starts. One that 0.4 deployed keeps its fingerprint, so that a backup from before its upgrade comes to the same key.
  What else leaves a kernel is random or is signed with the boot's branch: URLs, names of objects and promises, marks, and a new escrow's name. Other fingerprints are only compared within one vat or one inquiry.
- **Test:** `arbiters_of_two_restores_have_two_keys_and_each_keeps_its_own` in vats/arbiter/tests/three_days.rs.
- **Cost:** None. Two arbiters, or escrows, that 0.4 deployed in two such histories can still come to one key or name at their upgrades.
