# A stored constant was not itself in the next call
- **Found by:** the independent test of the core, the SDKs and the clients, and then the test of the first fix.
- **How it showed:** After `this.state = FROZEN`, `this.state === FROZEN` was false. The first fix made that trap. It also trapped sound deep comparisons, and missed a `Map` or `Set` that the call had filled.
- **Cause:** Storing copies a constant, and nothing said where the copy came from.
- **Fix:** A row records which of its parts are constants, by a hash of their names. Until it is changed, such a copy is its constant to `===`, `switch`, `includes`, `Map` and `Set`. Other equal data is not. To read the constant itself back would have frozen every stored default.
- **Cost:** A stored format: 2 bytes for a row that has an object, and 8 for each part of a constant, which the engine of 0.6 passes over. Each object takes 8 more bytes of memory. A copy is compared with its constant as it is read and written.
- **Left:** Nothing says whether what 0.6 stored was a constant, so comparing it with an equal one traps. So does a copy whose constant has been renamed, or has an equal namesake in another file. A copy of a constant that an upgrade has changed is other data.
- **Test:** `a_stored_constant_is_itself_and_no_other` and the two after it, in crates/typescript/tests/typescript/objects.rs, seen to fail without the fix. The first replaces a test that required the trap.
  By hand, a call that 0.6 had suspended read such rows after an upgrade. A record that it writes again counts as stored by 0.6.
