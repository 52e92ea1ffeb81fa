# Look-ups of payments on their way burdened a full hub
- **Found by:** a count of each method's cranks in an overloaded `national-by-name.toml`.
- **How it showed:** The further behind a hub was, the more probes it got. A look-up also waited for its probe.
- **Cause:** An order in a lot has no row of sendings, which the bank took to mean that nothing would answer for it.
- **Fix:** No probe is sent until its trip is overdue. Before that, the answer could not free its ID anyway.
- **Test:** `look_ups_of_payments_that_are_on_their_way_send_the_hub_nothing` in vats/payments/tests/payments/bounds.rs.
- **Cost:** A look-up learns of a lost order only once its trip is overdue.
