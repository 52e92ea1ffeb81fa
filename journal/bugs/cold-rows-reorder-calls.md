# Calls to one vat ran out of order while rows were cold

- **Found by:** the independent test of clients (case clients/04; row 2.8).
- **How it showed:** After a reboot, most pairs of calls to one object ran second first.
- **Cause:** Requests waited for rows in a lane for each URL, so a warm one passed a cold one before the door.
- **Fix:** The lanes are the door's own lines.
- **Test:** `calls_to_one_vat_keep_their_order_while_the_first_waits_for_a_row` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** A cold request holds up its whole vat's, and one for a promise all requests, for one read.
