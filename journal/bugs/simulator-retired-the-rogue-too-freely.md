# The simulator retired its lying member before checks that it should have faced

- **Found by:** the independent reading of the tests' changes.
- **How it showed:** by reading. Retiring a peer rejects its promises and frees its rows, so it could hide a hang or a leak.
- **Cause:** a copied store and a lost peer's holds both wait for every member, and the rogue runs no kernel that would answer.
- **Fix:** the simulator retires it unasked only if it has never spoken, so that no call, promise or reference involves it. For a lost peer's
  holds it first demands that every promise has settled and every message is accounted for. The check for garbage no longer retires it.
- **Test:** the simulator's scenarios and seeds, under the stricter rule.
- **Cost:** none.
