# A deploy or an upgrade ignored arguments that its hook did not take

- **Found by:** the independent test of the operator's tools.
- **How it showed:** A deploy with a stray or misplaced argument succeeded without it.
- **Cause:** Only a hook that called `finish` looked.
- **Fix:** The SDK counts what `start` and `upgrade` take, and refuses the rest.
- **Test:** `arguments_that_a_hook_does_not_take_are_refused` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** None.
