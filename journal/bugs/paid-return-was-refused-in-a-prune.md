# A pacs.004 was paid, and refused
- **Found by:** an independent test (case last-banks/04).
- **How it showed:** A `prune` took the first payment's line while its return was on offer. The return was paid, and its only sending got 409 or 410.
- **Cause:** The worker believes an answer only once it sees that the part carries its message. The bank lists parts by the first payment's line, so the list was empty.
- **Fix:** The worker looks up the part that it was answered with by its own ID, if the list lacks it.
- **Test:** `a_return_is_told_its_end_though_its_payments_line_is_pruned_while_it_is_on_offer`, in the command's `iso20022.rs`.
- **Cost:** One look-up in that case. A later repeat is still not told its end: it gets 409, as one that may be a repeat, or 410.
