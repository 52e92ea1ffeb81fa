# A moved store waits for a kernel that has long left the roster

- **Found by:** the independent test of the operator's tools (case operator/346), and the test of its first fix (case core/424).
- **How it showed:** a member with nothing owed or held was removed, and not retired. After a move, the store waited for it.
- **Cause:** the store waits for every peer that it has met.
- **Fix:** none: the wait is right. For a time the kernel noted that such a peer had left, and a copy went without it. But the peer could
  rejoin after the copy was made and see later history, and the copy then served without a confirmed call. That was undone. `check` says to list the member again.
- **Test:** `a_backup_waits_for_a_peer_that_had_left_its_roster_since_that_may_have_returned` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** retire a member before you remove it, or a later move waits for it.
