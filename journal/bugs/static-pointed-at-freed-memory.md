# A static pointed at freed memory, and wrong amounts were stored

- **Found by:** the independent test of the Rust SDK (sdk/01).
- **How it showed:** A `deserialize_with` reused a buffer, and an account that was given `[500, 1]` held garbage.
- **Cause:** A seal puts statics back, which is sound only if each block that they point at is the method's. `Ref::new`
  and `revoke` ran the vat's code in a step with no seal, and a module's constructors ran before any.
- **Fix:** Those steps are sealed. What constructors allocate counts among the statics, and is never used again.
- **Cost:** One seal for each `Ref::new` in an `async` method.
- **Test:** `making_an_object_leaves_nothing_in_a_static` in crates/vats/tests/modules.rs. It failed without the fix.
  Constructors have only a test of the heap, written with the fix.
