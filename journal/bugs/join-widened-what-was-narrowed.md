# A repeated `join --accept` undid restrictions
- **Found by:** the independent test of the operator's tools.
- **How it showed:** It cleared the accounts that members may credit, and gave a disconnected escrow an unlimited mandate again.
- **Cause:** It set everything up as for the first time.
- **Fix:** It keeps the accounts, and the kernel's own mandate and connection as they are. It asks before it gives an escrow that is already in use an unlimited mandate.
- **Cost:** None.
- **Test:** `joining_again_leaves_what_the_operator_has_narrowed` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
