# The JavaScript engine compared negative `bigint`s and long strings wrongly

- **Found by:** the independent test of TypeScript vats (typescript/01 and 17).
- **How it showed:** `-100n < -0.5 * 100000` was true, so an overdraft check paid. `==` called two equal strings of 600
  characters unequal, so a repeat was paid again.
- **Cause:** QuickJS ignored the sign when a `bigint` and a float had different exponents, and compared two strings only
  if both or neither were concatenations.
- **Fix:** rquickjs-sys 0.15.0 is the latest release, so scripts/build-engine applies
  crates/typescript/engine/quickjs.patch. It also cures two more: a long string was rounded before `<` compared it with
  a `bigint`, found by reading, and some powers of two printed with a digit too many, found by the new test.
- **Cost:** A patch to keep until upstream has these. A deployed vat keeps its engine until it is upgraded. The suite
  needs Node.js.
- **Test:** `generated_programs_give_what_they_do_in_node` in crates/typescript/tests/typescript/node.rs. Without the
  patch, 104 of its 20,000 programs differed.
