# Any asker could drop or answer another's question
- **Found by:** the independent test of money (case money/20; row 1.11).
- **How it showed:** `forget_after` on the root removed a question, which refunded the settlement that waited on it.
- **Cause:** Askers held the root, and the vat's own follow-up call was a public method of it.
- **Fix:** That call moved to an object that only the vat holds. `asker` gives a reference that has only `ask`.
- **Test:** `an_asker_can_only_ask` in vats/questions/tests/answers.rs.
- **Cost:** Those who were given the root must be given an asker in its place.
