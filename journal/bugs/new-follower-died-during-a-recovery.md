# A follower with no cursor died while its ledger or escrow recovered

- **Found by:** the independent test as a user (user/09).
- **How it showed:** `follow` gave `"next": null`, which ended both `feed.py` and the worker.
- **Cause:** The empty page echoed its caller's cursor.
- **Fix:** With no cursor it gives that of the last pruned row. The worker waits on such a page from a vat of 0.6, and outlasts a kernel that is away when it pins its URL.
- **Cost:** None.
- **Test:** The restore of readers in vats/settlement/tests/settlement/authority.rs now requires `next`. It was not run without the fix, but the case was.
