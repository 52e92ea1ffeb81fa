# Each `connect` put off a settlement's timeout
- **Found by:** the independent tests, as a lead.
- **How it showed:** With a ledger cut off, a settlement with a timeout of 1 s committed after 3.9 s.
- **Cause:** Each `connect` made it check its holds for another second, and a check forgot the timeout.
- **Fix:** The timeout carries over. A check that ends after it, with a ledger silent, refunds.
- **Test:** `a_check_of_holds_that_outlasts_the_timeout_refunds` in vats/settlement/tests/settlement/waiting.rs.
- **Cost:** None. A check that every ledger answers may still end up to a second after the timeout, and commit.
