# A moved store waited for ever for a kernel that had long left the roster

- **Found by:** the independent test of the operator's tools (case operator/346).
- **How it showed:** a member with nothing owed or held was removed, and not retired. `check` said OK. After a move, only a new incarnation ended the wait for it.
- **Cause:** the store waited for every peer that it had met, since it could not tell one that left before the copy was made from one that left after.
- **Fix:** a running kernel stores that such a peer has left, and forgets that if it is listed again. A copy treats it as one that it never met.
- **Test:** `a_backup_goes_without_only_a_peer_that_had_left_its_roster_with_nothing_at_stake` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** one more table. Like any kernel that joined after a backup, one that rejoined is asked only if the restored roster lists it.
