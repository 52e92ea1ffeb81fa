# A settlement was accepted although its ledger's link had long been down
- **Found by:** the independent test of money (case money/07).
- **How it showed:** The payer's money was held and the ID spent, where 429 was promised.
- **Cause:** Only a waiting entry made a link late, and an idle link has none.
- **Fix:** A link that has carried a call with an expiry is watched: pinged every 5 s, and redialled within 400 ms while it is down. The
  time for which it has been down counts as a wait. Without those dials the refusal would outlast the heal by up to 30 s. A link
  that has never carried such a call is not watched, so its first one is accepted.
- **Test:** `an_idle_link_that_has_been_down_for_longer_than_its_span_refuses_a_call_until_it_is_healed` in
  lab/sim/tests/scenarios/expiry.rs.
- **Cost:** Those pings and dials. After such an outage, calls with an expiry are refused until the link is up. Table `watched`.
