# A TypeScript vat sent properties that its types did not declare

- **Found by:** the independent test of TypeScript vats (typescript/03).
- **How it showed:** A result of the type `Pick<Customer, "name">` gave a client the PIN and the account's reference.
- **Cause:** Only the receiver dropped undeclared properties.
- **Fix:** Results, resolved values and the arguments of `E` and `notify` are cut to their types. A `tail` carries the
  first method's type along. A returned promise of a wider type is awaited instead of followed, and giving one to a
  `Resolver` traps.
- **Cost:** Each send checks its arguments once more. A `tail` saves 6 more bytes.
- **Test:** `no_undeclared_property_leaves_a_vat` in crates/typescript/tests/typescript/results.rs. It failed without
  the fix.
- **Not fixed:** The value of another vat's promise, within a message or given to a `Resolver`, never passes through this vat. A trap on each promise that is not known to be cut was built, and closes the leak. It was not kept, since it also traps every sound program that passes on the promise of an object type from a call, an argument or a field. To put a call that cuts the value in the promise's place would turn its "did not run" into "ran".
