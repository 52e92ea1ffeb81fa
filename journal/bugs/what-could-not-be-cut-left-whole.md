# What a TypeScript vat could not cut left it whole
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** A purse reached a client from a `Promise<void>` method. It reached a partner beside an argument that did not fit, in a generic argument, by `notify` on a cast reference, and in a stored promise.
- **Cause:** Wherever no type said what to drop, nothing was dropped.
- **Fix:** Arguments that fit no signature trap, as does `notify` with none. Only the generic part of an argument is `unknown`. A promise that a `void` method returns is awaited, and one that is stored is checked as one that is sent.
- **Cost:** A wrong argument traps its sender, where the receiver used to refuse it. `notify` on a cast reference needs `check<Ref<T>>`. A `void` method that forwards a call is suspended until that settles.
- **Test:** `what_cannot_be_cut_does_not_leave` in crates/typescript/tests/typescript/results.rs, seen to fail without the fix.
