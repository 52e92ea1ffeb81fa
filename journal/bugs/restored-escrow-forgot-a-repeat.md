# A restored escrow forgot a repeat that it had called committed (E25)
- **Found by:** an independent test.
- **How it showed:** `status` gave `null` for it, if the directory had not had it when the disk was lost.
- **Cause:** The payer's ledger named the try that had paid, and kept nothing.
- **Fix:** It keeps the repeat's sealed terms and that try's name, and reports them. Once the restored escrow has judged the try, it asks all its ledgers again whether the legs are the same. So a ledger's word changes no end. If that ledger is at the escrow's kernel, the answer waits until the directory has the repeat.
- **Test:** `a_repeat_outlasts_its_escrow_though_the_directory_lacks_it`, which was an expected failure, `a_repeat_beside_its_payer_is_answered_once_the_directory_has_it` and `no_answer_about_an_id_is_taken_back`.
- **Cost:** Two rows at the payer's ledger for each repeat through another escrow, until they are pruned. A repeat beside its payer takes a round trip to the directory, and waits while that is away.
- **Not covered:** A repeat beside its payer, at an escrow that has no directory. That escrow opens only on its operator's word. A ledger could be its witness only under a second number, which every try beside its payer would have to reserve. That changes how tries are batched and booked, for a `null` that one repeat ends, so it was not built.
- **Found later,** by an independent test: a restored escrow gave a repeat up if it came to it while a ledger's report was still being judged. It now waits for that link. See `many_repeats_outlast_a_backup_that_had_some_of_them_open`.
