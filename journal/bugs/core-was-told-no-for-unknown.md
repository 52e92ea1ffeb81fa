# A core was told less than the bank had once known
- **Found by:** cases user/07, operator/09 and iso20022/07, and a new test.
- **How it showed:** An inquiry called a pruned payment pending. After a restore, commits came with no details and with the restore's time, and a committed offer was called `accepted`. A repeat whose ID only the escrow still had stayed pending for good.
- **Cause:** An empty list stood for both never and gone. Rows were published before their details were fetched, with the time of their writing. `answer` did not wait for the recovery.
- **Fix:** `look_up` asks the ledger, and says `too_old`. Each commit's row is written from its line, and a whole row waits for its details. `answer` takes verdicts at once, but gives the state of an inherited offer only once the bank has every line.
- **Test:** `no_answer_about_a_payment_that_has_ended_says_less_unless_it_says_that_it_does_not_know` in vats/payments/tests/payments/core_rules.rs; `a_restored_bank_gives_a_whole_commit_only_with_its_details_and_at_its_lines_time`.
- **Cost:** A payer's feed has a commit up to 50 ms later. After a restore, a whole commit waits while the other bank is away.
