# A restore freed an ID that had been shown as refunded (E24)
- **Found by:** an independent test.
- **How it showed:** A payee's ledger failed, so the try was dropped. The payer's then declined it, which used up the ID, and `id_state` said so. After that ledger's restore the ID paid.
- **Cause:** A ledger refunds a key on its own word, and said so before any other kernel had that. No book has a try that was dropped, barred from being called refunded, or whose decline was lost with the disk.
- **Fix:** A ledger calls an ID refunded only once its directory has that. It logs each such ID when it is first asked, and not when it declines. A repeat needs nothing, since its own refund is in a book.
- **Test:** `no_restore_frees_an_id_that_was_shown_as_refunded_after_its_try_had_failed`, which was an expected failure, and `no_answer_about_an_id_is_taken_back`.
- **Cost:** The first look-up of a refunded ID that its bank has no record of takes a round trip to the directory, and an act in the log until the ID is pruned. While the directory is away it gives `ledger_unavailable` after 5 s. A ledger of an earlier release must be upgraded before it can replay that act.
