# A replay saw other values than the first run, and did not trap

- **Found by:** the independent tests of vats (cases leads/05, vats/71 and vats/72; row 2.6).
- **How it showed:** A helper's `HashMap` picked another payer after the wait. A flag that a closure set in an atomic
  was clear again. An argument whose default is `random` changed at each `await`.
- **Cause:** The trail cannot see what a helper's closure captures; it looked at other captures only before the closure
  ran; and arguments were read before the history began.
- **Fix:** A call traps at its wait if its replayed part has made a standard hash table, which shows as a gap in the
  keys that the standard library counts out. Trapping on every closure that the macro has not seen would have broken
  most helpers. A closure written in place traps if it changes the data that it captures. The history begins before the
  arguments are read, and a step gives its result as read back, so a skipped field is the same in every run. Helpers
  under `#[methods]` or `#[tails]` are [checked too](closure-changed-a-lock-unseen.md), with their arguments (case vats/91).
- **Left:** A closure in any other helper may change an atomic unseen. No macro sees its text, and `&AtomicBool` has every stable
  auto trait, so no bound excludes it. Comparing the call's memory around the closure would read padding, and would have to take in the heap,
  which a step rightly changes. Refusing every such closure that captures anything would stop most helpers. Refusing the words `Mutex` and
  `Atomic` in a method misses one that a helper makes. The only full cure is to run each closure again on replay, over all that it read the first time. A call would then save
  every record that it opened, and a sound one that reads a large object a few times would pass the limit of 8 MiB.
- **Test:** `a_hash_table_cannot_be_used_where_it_would_be_replayed` and `a_closure_cannot_change_its_methods_variables`
  in crates/testkit/tests/sdk/mistakes.rs, with `known_issue_a_closure_that_no_macro_sees_changes_an_atomic`; `an_argument_and_a_steps_result_are_the_same_after_a_wait` in values.rs
  beside it.
- **Cost:** A helper cannot use a `HashMap` before a wait even for look-ups. The SDK relies on how `RandomState` is
  keyed, which that test pins.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
