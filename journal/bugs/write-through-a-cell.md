# A write through a `Cell` in a `&self` method was confirmed and forgotten

- **Found by:** the independent tests of vats (case vats/70).
- **How it showed:** Spending 60 of 100 succeeded twice, and the balance stayed 100.
- **Cause:** Serde stores a `Cell`, a `Mutex` or an atomic, and an object that was lent for reading was never looked at
  again.
- **Fix:** It is encoded before and after the loan, and a difference traps. No trait bound keeps out `Mutex` and the
  atomics.
- **Test:** `an_object_that_is_lent_for_reading_cannot_be_changed` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** Two encodings for each read of an object.
