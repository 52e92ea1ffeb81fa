# A file listed items as refused, and then paid them
- **Found by:** the independent test of money (money/02).
- **How it showed:** A file that was sent again listed the first sending's refusals.
- **Cause:** A chunk's old ends stayed until its turn.
- **Fix:** A refusal is listed only once this sending has reached it. Earlier outcomes stay counted.
- **Cost:** None.
- **Test:** `a_file_that_is_sent_again_lists_no_refusal_of_the_earlier_sending`. It was seen to fail without the fix.
