# A restore lost queued payments and requests, and reopened those that had ended

- **Found by:** the independent tests of banks (banks/03, 09), of clients' records (record/08) and of admitted limits
  (admitted/04, 24).
- **How it showed:** A queued payment was never paid. One that was `refused` was paid. A request was collected twice, or
  its end was never told.
- **Cause:** Open orders and requests were only in the bank's own store, and only a line could end one that a backup had
  open.
- **Fix:** Each change is a note with the whole state, and no answer shows an opening or a refusal until the directory
  has it. A refund waits for no note: a restored bank asks its ledger about each open order before it answers.
- **Cost:** Queueing waits for one round trip to the directory, and a request for three. Both give `unavailable` while
  that is away, though funded payments are still paid. The log, which is never pruned, gains two notes for each queued
  payment and three at each bank for a request.
- **Test:** `a_queue_comes_back_in_its_order` and `a_refused_payment_stays_refused_unless_it_is_given_again` and
  `a_refund_reopens_nothing_though_the_directory_never_heard_of_it` and
  `a_restored_payee_keeps_its_requests_and_tells_of_their_ends` in vats/payments/tests/payments/losses.rs, which
  were seen to fail without the fix.
