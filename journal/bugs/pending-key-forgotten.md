# A call that was answered 202 was refused later, and its key forgotten

- **Found by:** the independent test of clients' records (cases record/01, record/10; row 1.2).
- **How it showed:** A poller got `UnknownKey` for a payment that had been called saved.
- **Cause:** Backpressure after admission freed the key, and told only the requests that waited at that instant.
- **Fix:** The refusal is kept as the key's outcome, unless a request has waited throughout and no one was told "pending". A look-up gets it as 429, `did_not_run`, which both libraries report at once. A repeat of the call replaces it. At first a look-up of a promise on a full disk was taken for such a refusal (case clients/40; `a_look_up_of_a_promise_that_finds_no_room_says_nothing_of_its_call`).
- **Test:** `a_pending_call_that_is_turned_back_keeps_its_refusal_until_it_is_repeated` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** Such a key takes room for a day, and another call under it is `KeyReused`.
