# A step's closure changed a lock unseen, and the replay lost money

- **Found by:** the independent test of the fixes to vats (case vats/443; row 2.6).
- **How it showed:** A closure debited 100 and noted that in a `Mutex` or an atomic. After a wait the note was gone, and nothing was credited.
- **Cause:** The macro guessed at captures. It left out a name that the closure also bound or that only another macro named, and it watched a
  helper only if its text had a word such as `Mutex`. It did not look into a borrowed `Arc`.
- **Fix:** It follows Rust's scopes, also through macros' arguments, in every function under `#[methods]` or `#[tails]`. All that a closure names is watched,
  and its type decides how: a plain record needs nothing, and other data is compared before and after.
- **Left:** A closure that is not written in place under those macros, and a lock in a type that serde cannot write. See
  [why](replay-saw-other-values.md).
- **Test:** `a_closure_cannot_change_its_methods_variables` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** Two encodings of each other capture in a helper. A word in an unknown macro that is also the name of a moved variable no longer compiles within such a closure.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
