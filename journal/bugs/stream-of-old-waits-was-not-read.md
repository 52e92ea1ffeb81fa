# A stream that waited for 64 calls at a lapsed URL was never read again

- **Found by:** the independent test of clients (case clients/16; row 3.10).
- **How it showed:** Neither a ping nor a call to a live URL was answered.
- **Cause:** Only a live URL made a connection a client, and a stranger is not read past 64 open requests.
- **Fix:** A URL that has open calls counts too, unless it was revoked.
- **Test:** `whoever_waits_for_a_call_past_its_url_s_lease_is_no_stranger` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** None.
