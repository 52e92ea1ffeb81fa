# `audit` passed for a peer that it had not compared
- **Found by:** the follow-up of the testers' leads (case leads/46; row 2.9).
- **How it showed:** A peer came back as a new incarnation during an audit, which exited with 0: "Compared 0 entries with 1 peer".
- **Cause:** The end of a pair finished its parts of the audit with an empty tally.
- **Fix:** The report lists what was given up, and counts only the peers that were compared. `audit` then exits with 3.
- **Test:** `an_audit_does_not_pass_for_a_peer_that_lost_its_state_meanwhile` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** One more field in the report.
