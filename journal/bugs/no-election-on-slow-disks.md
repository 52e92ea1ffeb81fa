# On slow disks no election ever ended
- **Found by:** the independent test of the copies (case copies/11; row 3.8).
- **How it showed:** With syncs of 2.6 s the term climbed, and nothing was served.
- **Cause:** A candidate gave up before a voter could save its ballot.
- **Fix:** A candidate also waits twice as long as its own ballot took, or three of the others' commits.
- **Test:** `an_election_ends_however_long_a_ballot_takes_to_save` in crates/copies/tests/copies/slow_disks.rs.
- **Cost:** None.
