# A bank's statement ended on a wrong balance
- **Found by:** the independent tests of restores (restores/01) and of ledgers (ledgers/04).
- **How it showed:** After a clock was set back, or two escrows gave back their books, lines were out of order, and a cursor skipped some.
- **Cause:** Lines were listed by time, but have the balances of the ledger's order.
- **Fix:** The bank notes where an account's times fall, and lists one run of rising times after another.
- **Cost:** One read for each line. An account whose times have fallen has one more write for each, and a period is looked for in each of its runs.
- **Left:** Lines that come back from several escrows are in the order of their books, as in 0.6, so a balance between them may never have been.
- **Test:** `every_period_of_a_statement_is_in_the_ledgers_order_and_its_cursor_skips_nothing`, seen to fail without the fix.
