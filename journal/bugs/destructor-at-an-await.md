# What destructors did at an `await` was committed

- **Found by:** the independent test of vats (case vats/06; row 1.12).
- **How it showed:** A guard's refund was committed with the payment that it guarded, which made money.
- **Cause:** A method's future is dropped when it waits or makes a tail call, and steps were still recorded then.
- **Fix:** A crank traps if any step follows its stop. Forgetting the future instead would suit an `await` but not a
  `tail!` or a cancelled call, whose destructors would silently never run.
- **Test:** `a_destructor_does_nothing_at_an_await_or_a_tail_call` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** None.
