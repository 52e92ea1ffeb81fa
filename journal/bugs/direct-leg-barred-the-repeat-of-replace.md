# After a restore had undone `replace`, a direct leg barred its repeat
- **Found by:** the independent test of money (case money/741).
- **How it showed:** A client carried on before step 1, and its direct legs committed under the escrow's own name. `replace` was then refused, and the next replacement paid that ID again.
- **Cause:** Direct legs waited only at an escrow that knew it was a replacement, and `replace` needs one that has settled nothing.
- **Fix:** A restored escrow that could still take a name refuses direct legs until a `connect` or `reconciled`, as it does tellers. The manual repeats `replace` before both.
- **Test:** `no_direct_leg_bars_the_repeat_of_a_replace_that_a_restore_has_undone` and the test after it, in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** After a restore from before an escrow's first settlement, direct legs wait for its operator.
