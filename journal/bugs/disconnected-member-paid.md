# A disconnected member was still paid
- **Found by:** the independent test of money (money/06).
- **How it showed:** `disconnect` spared a member that had never been paid, and a member's other ledgers.
- **Cause:** It ended one existing connection, as `refuse` changed one mandate.
- **Fix:** It bars the name, and both cover all the member's vats.
- **Cost:** A row for each name.
- **Test:** `a_disconnected_member_is_paid_at_none_of_its_ledgers`. It was seen to fail without the fix.
