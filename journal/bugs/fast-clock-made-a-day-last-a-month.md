# A fast clock made an account's day last a month
- **Found by:** the check of clients' records (record/12).
- **How it showed:** Payments were refunded as `over_account_limit` on later days.
- **Cause:** `day_ends` only rose.
- **Fix:** A day that ends after the present one is over once the steady clock puts its last payment before today.
- **Cost:** A clock that is set back to just after a midnight can now begin a new day, as one that is set forward always could.
- **Test:** `a_payment_under_a_fast_clock_counts_only_for_the_day_in_which_it_was_made`, which failed before the fix.
