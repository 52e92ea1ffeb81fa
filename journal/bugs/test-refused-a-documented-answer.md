# A test of restores took a documented answer for a fault
- **Found by:** CI, in `each_kernel_in_turn_is_restored_under_load_and_every_payment_is_made_once`.
- **How it showed:** A repeat of `settle` at a restored escrow got `under_way`, "has yet to hear how this settlement ended". It failed 18 of 60 runs, six at a time.
- **Cause:** A root's repeat used to be answered `pending` then, even for a settlement that it had been told was over. The test took that as "try again". The [fix of that wrong answer](refund-changed-its-code.md) made it an error to repeat, as it already was for a desk, and the test knows such errors by their text.
- **Fix:** The test knows that text too. It still fails on any other error and on a refund, and still checks every balance. The changelog now tells clients of the error.
- **Not chosen:** Going back to `pending`, which takes back a final answer. Or having the repeat wait, which has no bound while a ledger is away.
- **Wrong guess:** That it was rare, since seven whole runs had passed. It needs a repeat to arrive in the moment between the escrow's fetching a try and its judging it, and one loop of that test alone would have shown it.
- **Cost:** None.
