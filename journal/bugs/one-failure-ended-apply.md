# One failure ended `apply` before it had revoked the rest
- **Found by:** the independent test of the operator's tools (operator/08).
- **How it showed:** With the directory down, only the first of two dropped mandates was revoked. A refused `connect` or a mistyped argument stopped every revocation.
- **Cause:** It gave before it revoked, and returned the first error.
- **Fix:** A first pass revokes and narrows. Revocations are sent together. Each failure is a waiting line. Only a reference that may merely have been renamed, or whose call has changed, waits until the new call shows whether it gives the same object.
- **Cost:** A failed item exits with 3, not 1. A reference that is renamed and edited at once is revoked and made anew.
- **Test:** `what_the_file_drops_is_revoked_before_anything_is_given_and_whatever_else_fails`, `every_mandate_that_the_file_drops_is_revoked_while_the_directory_is_down` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
