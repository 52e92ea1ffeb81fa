# A bundled class had another name in a vat
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** `error.name === "Declined"` was false for an error that takes its class's name.
- **Cause:** The bundle's names were minified.
- **Fix:** esbuild gets `--keep-names`.
- **Cost:** A slightly larger bundle.
- **Test:** "a bundled class keeps its name" in crates/typescript/package/test/kit.test.ts, seen to fail without the fix.
