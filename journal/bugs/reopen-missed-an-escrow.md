# A restored ledger reopened without one of its escrows

- **Found by:** a [review of the money changes](../money-review.md), on real processes.
- **How it showed:** One of two escrows was cut off during a recovery, and `reopen` succeeded. Through the other, a paid ID was paid again and a refunded one committed. The first then said "refunded" of a funded settlement that the second had paid. A refund was also lost if its ledger was connected again under only one of two names.
- **Cause:** `reopen` waited only for escrows that had connected again and said that they were not ready.
- **Fix:** It waits for every connection that the ledger knows, unless it has witnesses and none has broken, as when the incarnation was kept. `force_reopen` forgets the rest.
- **Test:** `a_restored_ledger_stays_closed_until_each_escrow_has_connected_it_under_each_name_or_been_given_up` in vats/settlement/tests/settlement/elsewhere.rs.
- **Cost:** One more row for each connection, and `reopen` reads them all. An escrow that is gone needs one `force_reopen`. One that the backup does not know is a known issue.
