# A `tail!` in an awaited function ended its caller too

- **Found by:** the independent test of vats (case vats/07; row 1.12).
- **How it showed:** `close` reported success with the inner method's result, and never freed the collateral.
- **Cause:** A tail call replaced the whole call, from whatever depth it was made.
- **Fix:** The macros pass the right to make one down each `await` that is last in its function, and `tail!` traps
  without it. Outside a method or a helper marked `#[tails]`, it does not compile.
- **Test:** `a_tail_call_never_skips_the_rest_of_a_caller` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** Helpers that lead to a `tail!` need the new attribute `#[tails]`.
