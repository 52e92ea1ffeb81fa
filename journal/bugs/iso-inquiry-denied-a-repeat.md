# An inquiry denied a payment whose repeat had a new header
- **Found by:** an independent test (case answers/05).
- **How it showed:** A repeat got `ACSC`, and an inquiry with that answer's references got `PDNG` `NOOR`.
- **Cause:** The bank keeps only the first header, and a payment that did not fit was taken for none.
- **Fix:** If an identifier names a payment, and only the header differs, the answer is 409 and says so. At first an inquiry with no date still got `NOOR` (E33), since it may be about another day's payment. But it may as well be about this one, so it is now asked for the date. That search goes five days back from the header's.
- **Test:** `each_message_moves_money_once_and_says_only_what_is_so` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** A second look-up for an inquiry that gives a header and finds nothing.
