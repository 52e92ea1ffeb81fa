# A field that was written and never read was not in the schema
- **Found by:** the independent test of the SDK's fixes (case vats/567).
- **How it showed:** An upgrade gave its name to a field of another type, and was accepted.
- **Cause:** The schema listed only what is read.
- **Fix:** It lists such a field as a kind of its own.
- **Test:** `a_field_that_is_written_and_never_read_keeps_its_name` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Removing one needs `DROPPED`, and beginning or ceasing to read one needs `UNCHECKED`.
