# A refund was told with another reason than its first
- **Found by:** the independent test of payments by name, in two forms. Reading every path that tells an end found three more.
- **How it showed:** A plain `pay` under the ID of a declined payment with details got `cancelled`. A late ISO 20022 verdict got `ED05`. After a prune or a restore, a repeat of an expired payment got `cancelled`, and a late repeat of a cancelled one `expired`. A core that declined a cancelled payment was told its own code.
- **Cause:** No ledger keeps why an ID was voided, and each path guessed that from the order in its hands. The worker took `ED05` for a reason that it had not asked for.
- **Fix:** A void's reason comes only from the record of the order that asked for it. With no such record it is `refunded_before`. An ID belongs to the first order that has it, with details or without, so the other kind is a conflict before anything is sent. The payer's bank's reason stands at both banks, and the worker looks it up.
- **Cost:** Two more look-ups for each batch of orders with details, and one for each batch of plain orders at a bank that has had any with details.
- **Tests:** `an_order_of_the_other_kind_under_a_refunded_id_is_a_conflict`, `a_bank_that_has_lost_or_pruned_a_refunds_reason_gives_no_other`, `both_banks_give_the_reason_that_came_first_at_the_payers`, `a_repeat_of_a_pruned_payment_that_expired_is_not_called_cancelled` and `each_message_moves_money_once_and_says_only_what_is_so`. Each failed before the fix.
- **Left:** A payee's bank that hears nothing by the deadline releases an offer by itself, and cannot know the payer's reason.
