# An inquiry denied a payment whose repeat had a new header
- **Found by:** an independent test (case answers/05).
- **How it showed:** A repeat got `ACSC`, and an inquiry with that answer's references got `PDNG` `NOOR`.
- **Cause:** The bank keeps only the first header, and a payment that did not fit was taken for none.
- **Fix:** If an identifier names a payment, and only the header differs, the answer is 409 and says so. At first an inquiry with no date still got `NOOR` (E33), since it may be about another day's payment. A search five days back then missed a payment that had been pruned, or was older. No header tells a settlement date, so an inquiry with none is now never denied: it gets 409, and is asked for the date. That search is gone.
- **Test:** `each_message_moves_money_once_and_says_only_what_is_so` and `an_inquiry_with_no_date_neither_denies_a_pruned_payment_nor_calls_an_unsent_one_pruned`, in crates/cli/tests/commands/iso20022.rs. Those that expected `NOOR` with no date now expect it with one, and 409 without.
- **Cost:** A second look-up for an inquiry that gives a header and a date, and finds nothing.
