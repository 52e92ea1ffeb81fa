# One bank's long answer failed other banks' payments by name
- **Found by:** case money/11.
- **Cause:** A round passed each bank's answer on with no bound, in the call that held every caller's outlet.
- **Fix:** An answer of over 6 KiB to a list is not passed on, and its aliases are looked up alone. So are those of a message that traps its bank, and the transfers of a list that the escrow has not run. Every text that a member sends is bounded before it is passed on.
- **Test:** `hub_rules/mole.rs`, in which any trap fails.
- **Cost:** None.
