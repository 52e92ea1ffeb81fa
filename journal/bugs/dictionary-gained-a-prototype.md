# A stored dictionary came back with a prototype

- **Found by:** the independent test of TypeScript vats (typescript/15).
- **How it showed:** The token `constructor` was let in.
- **Cause:** The stored form did not say that an object had none. It also lost `-0`, holes, an array's named properties,
  symbols and properties that are not enumerable.
- **Fix:** Such an object is stored as a CBOR map of unstated length, which earlier engines read as before, and `-0` as
  a float. Storing the others traps.
- **Cost:** Storing an array lists its keys. Dictionaries that 0.6 stored still have a prototype.
- **Test:** `a_dictionary_comes_back_with_no_prototype_and_zero_with_its_sign` in
  crates/typescript/tests/typescript/values.rs. It failed without the fix.
