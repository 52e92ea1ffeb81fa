# After `url revoke`, `apply` could not take a reference back
- **Found by:** the independent test of the operator's tools (operator/15).
- **How it showed:** Every run failed with `UrlRevoked`, and a dropped mandate stayed in force.
- **Cause:** `apply` held each object only by an ordinary URL.
- **Fix:** It asks the kernel for a new URL of the object, which is recorded. If the object went with its URLs, it asks before it makes another.
- **Cost:** One admin command, `UrlOf`.
- **Test:** `a_reference_whose_urls_were_revoked_is_still_followed_and_taken_back` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
