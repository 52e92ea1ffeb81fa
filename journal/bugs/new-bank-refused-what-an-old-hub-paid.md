# A queued order was refused, and then paid by a hub that its bank had left
- **Found by:** an independent test (case banks/06).
- **How it showed:** The order had left for a paused hub. The bank moved to one that lacked the payee, and was deployed anew. It showed `refused`, and the old hub then paid.
- **Cause:** The log has a bank's open orders, but not their sendings. An order that came from there passed for one that had never left.
- **Fix:** If the hub has changed since, such an order is never refused. It stays queued until it is paid, cancelled or expires. A new vat likewise gives up an order with details only once its ledger has barred that.
- **Test:** `no_order_is_refused_that_an_earlier_vat_has_left_at_another_hub`, in `hubs.rs`. The rule for orders with details has none.
- **Cost:** After a restore or a new deployment, and a move, an older order that no hub will take waits for its deadline.
