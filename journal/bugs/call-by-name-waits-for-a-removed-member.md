# A call by name to a member that was removed waits without end (W20, open)
- **Cause:** The roster is looked at only when the member has no pair. Otherwise the call goes into an outbox that is never sent.
- **Tried:** looking at the roster first, so that such a call fails at once.
- **Why that was undone:** An escrow calls its ledgers by name, and a member may leave the roster and return. The end of a committed settlement then failed, and its leg was left in doubt.
  `changes_of_members_and_keys_break_no_invariant` showed it. A cure must let the calls that end a settlement wait.
