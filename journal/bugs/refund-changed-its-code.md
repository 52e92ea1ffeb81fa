# A refund's code changed in a restore, or hid an earlier refund (E27, E28)
- **Found by:** an independent test.
- **How it showed:** A restored escrow gave `refunded_before` for every refund that it got back. A repeat that timed out before it reached the payer's ledger was given `timed_out`, as if it were the first. A root's `settle` of a refunded ID was `pending` while the escrow recovered.
- **Cause:** Only the escrow had the code, and a ledger answered an end only with yes or no.
- **Fix:** Each ledger that must confirm a refund keeps its code, and so does a witness. The escrow's own comes sealed in the end's note, which no ledger reads. A ledger tells the code in its report, and in its answer to an end if it has another. What none has is `unknown`, which a hub passes on as `refunded_before`, since banks know that as a refund whose reason is lost. A root's repeat gets `under_way`, as a desk's did.
- **A slip in that:** A bank that was lost with its own escrow got a key back from its log, and then called the key's own refund a repeat. A ledger now says so only to an escrow that has a code.
- **Test:** `a_restored_escrow_gets_a_refunds_code_back` and `a_repeat_that_times_out_tells_of_an_earlier_refund`, which were expected failures, `a_repeat_is_never_pending_again_while_its_escrow_recovers` and `no_answer_about_an_id_is_taken_back`.
- **Cost:** A row of about 20 bytes for each refund, until it is pruned. One more round trip if a payer's ledger declines a try that was already being refunded. Answers and pages have more at their ends, where earlier releases read nothing.
- **Three more that the property test found:** A restored escrow replaced the code that a book had given, with one from its backup. A restored ledger kept its own code where its backup had the decline. And of two tries of an ID in one page of a report, the earlier took the ID.
- **And one that the witness found:** A ledger had pruned a try's decline before its end came, and took the try's own key for an earlier refund's. It now says nothing of a try that it may have pruned.
