# A restored witness dated its facts anew
- **Found by:** the independent test of the fixes to money (fixes-money/06).
- **How it showed:** After the witness's restore and then the bank's, its internal payments had the time of the witness's recovery.
- **Cause:** A book dated only commits, and a fact has the form of a refund.
- **Fix:** A book gives the fact of a commit the time of its first line. A deal's fact keeps that time when it is pruned.
- **Cost:** One more look-up for each refund or fact in a book.
- **Test:** `a_line_keeps_its_time_through_the_loss_of_the_witness_and_then_of_the_bank`, which failed before the fix. The pruned fact has none.
- **Left:** A greeting that waits cannot measure a clock's error below that wait, so a line can move by it. To greet again was not tried.
