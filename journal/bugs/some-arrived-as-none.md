# `Some(())` arrived as `None`

- **Found by:** the list of admitted faults (admitted/40).
- **How it showed:** A barred account seemed not to be.
- **Cause:** Only stored values marked a `Some` of `null`.
- **Fix:** Messages have the mark too. JSON and TypeScript show it as `null`.
- **Cost:** A gateway or a TypeScript vat of 0.6 refuses such a value, as does a reader whose type has fewer levels of
  `Option`.
- **Test:** `some_of_nothing_arrives_as_some` in crates/testkit/tests/sdk/messages.rs. It failed without the fix.
