# A vat did not deploy if a `.js` file required one of its files

- **Found by:** the independent check of [the fix for bundled code](bundled-code-differed.md), which caused it.
- **How it showed:** "Dynamic require of "./config.ts" is not supported".
- **Cause:** esbuild leaves a `require` of a file outside the bundle to the host, and the engine had none.
- **Fix:** Such a bundle imports those files, and has a `require` that gives their exports.
- **Cost:** As with `import`, the build fails if the required file itself needs the bundle.
- **Test:** "a bundled file can require one of the vat's" in crates/typescript/package/test/kit.test.ts. It failed
  without the fix.
