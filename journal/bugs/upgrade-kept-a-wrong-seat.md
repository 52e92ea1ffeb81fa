# The order of an upgrade kept a wrong seat
- **Found by:** an independent test (case last/01, A4).
- **How it showed:** A kernel's second bank, which 0.7 had admitted under the first ledger's name, went on debiting that ledger with no alarm, if the hub was upgraded before its escrow or before that bank. The manual's order is the second of those.
- **Cause:** A bank was seated on trust while either could not answer, and one that had a seat was never asked again.
- **Fix:** A seat is on trust until its bank has named its ledger. While any is, the hub looks through its admissions every 2 s, also when nothing is paid.
- **A gap:** That left it up to 3 s in which to pay. So each payment of a bank on trust now waits for a question of its own. The answer comes by the same link as the payments, so none from after the upgrade meets an answer from before it.
- **Test:** `a_second_bank_that_0_7_admitted_is_stopped_in_whatever_order_the_vats_are_upgraded`, in `hub_rules.rs`, for all six orders, and with a payment straight after the last. The case itself, on real processes of both releases, showed the bug before the fix and not after it.
- **Cost:** One call to each earlier bank every 2 to 3 s, and a round trip before each of its lists or lone payments, until it is upgraded.
- **Rejected:** To unseat a bank while it is asked would fail right banks' payments throughout an upgrade. A word from the bank as it is upgraded would be lost in the hub's restore.
