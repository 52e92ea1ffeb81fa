# A moved store waited for a member that had left the roster, and `check` did not say why

- **Found by:** the independent test of copies.
- **How it showed:** the store never served, though the member was up. `check` gave its ID, and advised only a new incarnation.
- **Cause:** the wait is right. That peer may have seen later history, and only its own word rules that out. But it is neither dialled nor let in.
- **Fix:** `check` says that it has left the roster, and to list it again.
- **Test:** `check_says_that_a_backup_waits_for_a_member_that_has_left_the_roster` in crates/cli/tests/commands/disks.rs, and
  `a_backup_waits_for_a_peer_that_has_left_the_roster_until_it_is_listed_again` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** none.
