# An awaited result passed for an object of another class

- **Found by:** the independent test of TypeScript vats (typescript/05).
- **How it showed:** A payer answered with an `Invoice` where a `Purse` was declared, and the mint spent it.
- **Cause:** Only arguments were checked against their class.
- **Fix:** An object of this vat whose class is wrong is `BadResult` when awaited, and traps when it is stored, returned
  or given to `tail`.
- **Cost:** One more call of the host for each such reference.
- **Test:** `an_object_never_passes_for_one_of_another_class` in crates/typescript/tests/typescript/results.rs. It
  failed without the fix.
