# A return that its hub turned back was paid to another bank
- **Found by:** reading the change that sends returns in lists. No release has it.
- **How it showed:** A bank moved while a return was at its old hub, which turned that back. The new hub called another ledger `north`, and that one got the money.
- **Cause:** The payer's name is asked of one hub. What a list turns back is sent again alone, and that second sending did not check that the hub was the same.
- **Fix:** It fails for now, and a repeat asks the new hub for the name.
- **Test:** `a_return_that_its_hub_turns_back_is_not_sent_to_another_under_the_first_ones_name`, in `returns.rs`.
- **Cost:** None.
