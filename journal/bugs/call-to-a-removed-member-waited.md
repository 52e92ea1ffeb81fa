# A new call by name to a removed member waited without end (W20)
- **Found by:** the independent test of the Rust SDK (sdk/07).
- **How it showed:** No answer came, where a member that was never met gives `NoSuchObject`.
- **Cause:** An existing pair is taken before the roster is asked, so the call joined an outbox that is never sent.
- **Tried twice, and undone:** Asking the roster first. An escrow takes `NoSuchObject` for a lost ledger, so a member that was removed for 2.5 s
  had committed legs left in doubt, as `changes_of_members_and_keys_break_no_invariant` showed.
- **Fix:** For calls by name, that outbox counts as full. A first crank gets `OutboxFull`, with a message that names the cause. Every vat, of any release, already repeats after that.
  Cranks that finish something send as before, and their calls wait for the member's return or retirement.
- **Cost:** New payments to a member that is removed for a moment are refused, where they used to wait. A suspended member stays on the roster, so its calls still wait.
- **Left:** A call by a reference waits, as does one that a method sends after an `await`. Both are behind a link that is down, for which no time is promised.
- **Test:** `a_member_that_was_removed_gets_no_new_call_by_name_but_those_that_finish_something_wait_for_it` in lab/sim/tests/scenarios/grants.rs, which failed without the fix.
