# Packages and `.js` files did not run as in Node.js

- **Found by:** the independent test of TypeScript vats (suspicions/25, 40 and 41, typescript/18).
- **How it showed:** A declined payment was paid. lodash did not deploy, `Decimal.clone` trapped, and `export *`
  exported nothing.
- **Cause:** The bundle had its own copy of a vat's file. Its top level had no clock or randomness, its functions were
  frozen as the vat's own, and its exports were not listed.
- **Fix:** The bundle imports the vat's files, and the build fails if one of those needs the bundle. It loads with a
  fixed time and sequence. Its functions are not frozen, and esbuild lists its exports.
- **Cost:** A seed that a package draws as it loads is predictable.
- **Test:** "bundled code shares the vat's files" in crates/typescript/package/test/kit.test.ts. It failed
  without the fix.
