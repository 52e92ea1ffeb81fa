# An inquiry denied a payment whose repeat had a new header
- **Found by:** an independent test (case answers/05).
- **How it showed:** A repeat got `ACSC`, and an inquiry with that answer's references got `PDNG` `NOOR`.
- **Cause:** The bank keeps only the first header, and a payment that did not fit was taken for none.
- **Fix:** If an identifier and a settlement date name a payment, and only the header differs, the answer is 409 and says so. With no date, the inquiry may be about another day's payment, so it still gets `NOOR`.
- **Test:** `each_message_moves_money_once_and_says_only_what_is_so` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** A second look-up for a dated inquiry that gives a header and finds nothing.
