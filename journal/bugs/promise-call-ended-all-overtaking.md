# A client's call to any open promise ended overtaking at every vat
- **Found by:** the independent review of the design (case design/04; row 3.5).
- **How it showed:** methods of 200 short steps had no answer after 60 s.
- **Cause:** one count for the whole kernel barred all that was queued.
- **Fix:** the bar binds only that call. If it goes to a peer's promise, it cannot be known when it comes back, so it still binds peers' calls and those that move on from a promise.
- **Test:** `a_clients_call_to_an_open_promise_holds_back_no_call_but_itself` in lab/sim/tests/scenarios/overtaking.rs, which failed without the fix.
- **Cost:** Such a call looks at each vat once.
