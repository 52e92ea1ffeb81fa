# A restored statement shows an overdraft that never was (open)
- **Found by:** the last independent check of clients' records.
- **How it showed:** A debit came before the older credit that funded it, in 155 lines of ten records. Both judges skip that claim for a restored ledger.
- **Cause:** Lines are put back book by book, and not merged by their times.
- **Fix:** None was tried for several escrows.
- **Test:** lab/known/record/02, which is expected to fail.
