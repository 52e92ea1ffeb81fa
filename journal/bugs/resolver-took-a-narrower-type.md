# Reading a stored resolver changed what the method's own would take

- **Found by:** the independent check of [the fix for stored resolvers](stored-resolver-was-not-itself.md), which
  caused it.
- **How it showed:** A resolver of `string | null` trapped on `null`, once it had been read as a `Resolver<string>`.
- **Cause:** A call keeps one object for each resolver, and checked values against its narrowest type.
- **Fix:** It takes a value of any type that it has come by, cut by the one that drops least. `unknown` comes last.
- **Cost:** A value is checked once for each of those types.
- **Test:** `a_resolver_takes_what_it_took_before_it_was_read_as_another_type` in
  crates/typescript/tests/typescript/objects.rs. It failed without the fix.
