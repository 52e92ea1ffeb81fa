# A peer that was off the roster looked idle while money waited on it
- **Found by:** the independent test of the operator's tools (cases operator/02 and leads/45; rows 2.9 and 4.2).
- **How it showed:** After `member remove`, `check` said "OK", `status` "Nothing is stuck", and `vatkeep_peer_owed` was 0, so
  `VatkeepLinkCut` was silent.
- **Cause:** The kernel reported its wish to dial, which is nothing for a kernel that is no member.
- **Fix:** It reports what is outstanding, whether or not the peer is a member. The commands, the metrics and the dashboard all
  read that.
- **Test:** `money_that_waits_on_a_peer_off_the_roster_is_a_warning_and_owed` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** None.
