# A disconnected member was still paid
- **Found by:** the independent test of money (money/06).
- **How it showed:** `disconnect` spared a member that had never been paid, and a member's other ledgers.
- **Cause:** It ended one existing connection, as `refuse` changed one mandate.
- **Fix:** It bars the name, and both cover all the member's vats. Ending each of those connections was tried first, but `connect_member` then left them barred, as the independent check of this fix found (check-money/04).
- **Cost:** A row for each name.
- **Test:** `a_disconnected_member_is_paid_at_none_of_its_ledgers`. It was seen to fail without the fix.
