# A value was confirmed, and then read as another or not at all

- **Found by:** the independent test of vats (cases vats/04 and vats/08; rows 1.12 and 2.6).
- **How it showed:** A record nested 65 deep made every method and upgrade of its object trap. Inside an untagged enum a
  `compact` debit read as a credit, and inside a tagged one `Some(None)` read as `None`.
- **Cause:** Only the decoder counted depth. Serde reads tagged, untagged and flattened types through a copy, which lost
  the mark of `Some` and has no names for a compact struct. Nothing checked that a written value could be read.
- **Fix:** The encoder counts depth. The copy keeps `Some`. Every changed record, step's result and tail call's
  arguments are read back as they are written, and compared too unless they were read field by field; a difference
  traps.
- **Test:** `a_value_that_is_kept_comes_back_equal` (seeded) and `the_limit_on_depth_holds_for_the_writer` in
  crates/testkit/tests/sdk/values.rs.
- **Cost:** One more decoding for each write, and two more encodings if its type is tagged, untagged or flattened.
