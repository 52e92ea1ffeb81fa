# Small faults of payments by name
- **Found by:** the independent test of payments by name.
- **A false alarm.** A `settle` whose reference ended in `~details` made both banks raise `details_lost`. A bank now looks for a payment's details only if a restore, or a new vat, can have lost them. Its row in the core's feed is as before, since its key must be the same after a restore. For 65 minutes after one, the two cannot be told apart. Test: `a_made_up_reference_is_no_loss_of_details`.
- **Another bank's message.** A core was offered a pacs.008 whose `CdtrAgt` was another bank. The worker did not know its own bank's name. The hub now gives that with each letter, the feed passes it on, and the worker declines the offer as `AGNT`. Test: `each_message_moves_money_once_and_says_only_what_is_so`.
- **A lost refusal.** A payment to an unknown bank stayed `pending` if its hub was restored before it answered. `payment` asked the hub only about payrolls' rows, and now asks about any order that no call waits for. Test: `a_payment_to_an_unknown_bank_does_not_stay_pending_after_its_hub_is_restored`.
- **Two errors that should have asked for a repeat.** A repeat's deadline was checked before its ID was looked up, so a bank whose clock had gone back refused a payment that it had paid. A return failed for want of details that a restored bank was still fetching. Tests: `a_repeat_is_answered_though_the_banks_clock_has_gone_back`, `a_return_waits_for_the_details_that_a_restored_bank_is_fetching`.
- **Cost:** Each letter carries its bank's name, and `payment` may ask the hub. Not measured.
