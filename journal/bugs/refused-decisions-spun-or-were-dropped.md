# What backpressure refused was retried by each settlement, or dropped
- **Found by:** the independent tests at scale (row 3.3) and of money (case money/143).
- **How it showed:** Past the room that is kept for finishing calls, each refused decision or `recall` woke twice a second. A
  refused receipt was lost. So was an operator's ruling, whose money then stayed on hold with no alarm.
- **Cause:** Each call had its own timer, and receipts and rulings were sent once.
- **Fix:** One call for each ledger tries until there is room, and the rest wait for it. A refused receipt waits so too. A
  ruling is sent again until it is answered.
- **Test:** `refused_decisions_wait_together_and_no_receipt_is_dropped` and `a_ruling_that_is_refused_is_sent_again` in
  vats/settlement/tests/settlement/room.rs.
- **Cost:** That one call, and each refused ruling, still use a timer, since nothing tells a vat of room. A receipt that the
  ledger's own full queue turns away is only logged.
