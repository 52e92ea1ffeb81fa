# A replay paired answers with the wrong calls
- **Found by:** the review of narrowed promises.
- **How it showed:** A method that broke the first rule of replay gave each item another's price, with no trap.
- **Cause:** To save fuel, the first fix of [a replay that had none](replay-of-many-sends-had-no-fuel.md) compared only 64 KiB of arguments.
- **Fix:** That bound is gone. A replay earns fuel for what it writes again, by the import `replayed`.
- **Cost:** A module with an `async` method needs a kernel of 0.7.
- **Test:** `a_replay_that_swaps_arguments_after_long_ones_traps` in crates/testkit/tests/sdk/replay.rs, seen to fail without the fix. It replaces a test that required the bound.
- **Its own fault:** [A long call ran out of fuel](replay-of-tens-of-megabytes-had-no-fuel.md).
