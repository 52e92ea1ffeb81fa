# An ID's state depended on which method was asked
- **Found by:** Cases banks/09 and record/01.
- **Showed as:** A `pay` with details made a paid ID `pending`, and a queued payment vanish. A recovering bank called a paid payment with details `pending`.
- **Cause:** Orders, lots, payments with details, lines and voids each had their own readers. `payment` and `cancel` asked the payments with details first, and gave what those said without asking the ledger.
- **Fix:** [One function](../one-state-for-an-id.md) weighs them all. Only an end is given before the bank has caught up. `pay_row`, a return, `evidence` and `prune` pass the same checks.
- **Cost:** A batch with details makes two more look-ups for each order. `payment` asks the ledger about a pending one.
- **Test:** `bank_rules::no_answer_about_an_id_takes_back_an_earlier_one`.
