# A withdrawn admin created money with the URL that her deploy had printed
- **Found by:** the independent test of admitted faults (admitted/15).
- **How it showed:** `operator withdraw` succeeded, and the root's URL went on working.
- **Cause:** Nothing noted which URLs an operator had seen.
- **Fix:** The record gets the ID of each URL before a remote operator does. `withdraw` refuses the key at once, and exits with 3 until those URLs are revoked or kept by name. It asks first, since a service may be using one, and a revocation cannot be undone.
- **What is left:** Release 0.6 noted no URLs. What she made or shared [has its own fix](withdrawal-left-what-was-derived.md).
- **Cost:** A line and a sync for each such URL, so none is shown from afar on a full disk.
- **Test:** `a_withdrawal_is_not_done_while_a_url_that_the_operator_was_shown_works` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
