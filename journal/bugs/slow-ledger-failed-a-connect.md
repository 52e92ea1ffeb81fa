# A ledger that was only behind could never be connected
- **Found by:** the set-up of 600 members on 20 machines.
- **How it showed:** "cannot connect `0.0`: the ledger has not answered", over a link that was up.
- **Cause:** `connect_all` gave a ledger 30 s, and a repeat asked again at the back of the same queue. The drill did not even repeat it. [Setting up](../setting-up.md) says why the queue was long.
- **Fix:** The escrow keeps what it has stopped waiting for. A repeat with the same mandate waits for that, unless another `join` has been sent under the name since. The drill repeats.
- **Test:** `repeats_of_connect_all_send_a_silent_ledger_nothing_more_and_end_once_it_answers` and `the_ledger_has_the_mandate_of_the_last_connect_however_those_before_were_left_unanswered` in vats/settlement/tests/settlement/connections.rs.
- **Cost:** The escrow keeps an entry for each `join` that is unanswered.
