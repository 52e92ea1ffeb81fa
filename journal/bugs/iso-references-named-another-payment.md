# A message with no key named another payment
- **Found by:** cases iso20022/02, 03 and 08.
- **How it showed:** A return was paid to another bank that had used the same `TxId`. An inquiry got yesterday's `ACSC`. `NOTPROVIDED` hid a payment.
- **Cause:** Only four references were compared, and a payment with no details matched anything.
- **Fix:** One function finds a payment for verdicts, inquiries and returns. Each reference, time, amount, agent and account that is given must agree. What cannot be compared is an error.
- **Test:** `a_payment_is_named_only_by_what_is_true_of_it_and_each_entry_has_its_own_reference` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** A message with no key and a false field is refused, where it may have been taken.
