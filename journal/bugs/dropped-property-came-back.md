# A dropped property came back under a wider type

- **Found by:** the independent test of TypeScript vats (suspicions/23).
- **How it showed:** A vat returned a dropped PIN.
- **Cause:** Only named properties were checked against dropped places.
- **Fix:** An upgrade to a `Record` or `unknown` over one is refused.
- **Cost:** None.
- **Test:** `an_upgrade_that_does_not_fit_what_is_stored_is_refused` in crates/typescript/tests/typescript/upgrades.rs.
  It failed without the fix.
