# A queue paid out of order, or stopped behind one overdue payment

- **Found by:** the independent tests of clients' records (record/01) and of banks (banks/02).
- **How it showed:** After a hub's outage small payments took the head's funds. With one bank absent, funded payments to
  others expired.
- **Cause:** The errand passed over any order that failed, but never one whose void failed.
- **Fix:** A failure that concerns every order ends the pass. Any other is passed over, overdue or not, and those behind
  it must leave it its funds.
- **Cost:** Two local calls for each order that is passed over.
- **Test:** `what_passes_a_payment_leaves_it_its_funds` and `an_overdue_payment_to_an_absent_bank_holds_up_no_other` in
  vats/payments/tests/payments/queues.rs, which were seen to fail without the fix.
