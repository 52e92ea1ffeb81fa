# A hundred open questions hid all later ones

- **Found by:** the independent test of banks (banks/10).
- **How it showed:** A sound payment timed out, and its question was never listed.
- **Cause:** `next` gave the oldest 100, and nothing gave more.
- **Fix:** It gives 1,000, `after` gives the rest, and `vatkeep worker` reads every page.
- **Cost:** The worker asks less often while many are open.
- **Test:** `open_questions_hide_no_later_one` in vats/payments/tests/payments/screening.rs, which was seen to fail
  without the fix.
