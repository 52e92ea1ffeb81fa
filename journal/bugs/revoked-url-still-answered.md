# A revoked URL still gave outcomes

- **Found by:** the independent test of clients (cases clients/03, clients/17; row 2.7).
- **How it showed:** A wait outlasted the revocation and got a live URL. A day later the revoked URL served its keys again.
- **Cause:** A revocation did not answer its waiters, and was forgotten on a timer while calls under it were open.
- **Fix:** It answers them. It is remembered while a call under it is open, and such a call keeps no outcome.
- **Test:** `a_revocation_ends_the_waits_and_the_outcomes_behind_it_for_good` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** A count of open calls for each URL, in row format 4. A caller that revokes a URL before its answer has come gets `Interrupted`.
