# A `.js` file in a subfolder got another file than the one that it imported

- **Found by:** the independent check of [the fix for bundled code](bundled-code-differed.md), which caused it.
- **How it showed:** A fee of 25 in `cards/config.ts` was read as the 1 in the vat's `config.ts`.
- **Cause:** The vat's files were named to esbuild by relative paths, which it also matches against an import's text.
- **Fix:** They are named by absolute paths.
- **Cost:** None.
- **Test:** "a bundled file gets the file that it imports" in crates/typescript/package/test/kit.test.ts. It failed
  without the fix.
