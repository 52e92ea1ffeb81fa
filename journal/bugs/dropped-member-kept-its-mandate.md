# A member that left the file kept its mandate
- **Found by:** the independent test of the operator's tools (operator/01, and a later find).
- **How it showed:** Under governors `apply` said "Nothing to change", and the member went on debiting. With none, it debited as soon as a later file listed it again.
- **Cause:** A taker that the file did not list was taken to be off the roster for good.
- **Fix:** Every dropped taker costs the reference, and that is revoked before the roster is written.
- **Cost:** The other takers need a new reference whenever one leaves the file.
- **Test:** `a_member_that_leaves_the_file_loses_its_mandate_and_returns_only_once_the_operator_agrees` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
