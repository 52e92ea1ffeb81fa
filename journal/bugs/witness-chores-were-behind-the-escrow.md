# The witness's chores broke on two intended answers of the escrow
- **Found by:** `vatkeep-witness trade chores --copies 3`, with seeds 1 to 3.
- **How it showed:** After a restore, `check` stayed critical with `lost_when`. About one new settlement in 5,000 got `busy`, "could not measure an outage", with no restore near.
- **Cause:** The trade was older than two fixes. A deal that loses its `when` now raises an alarm until someone acts, and the chores acted only at their end. And a try
  that a takeover may have made late [is dropped](settlement-committed-after-its-timeout.md), which only the storm's judge knew.
- **Fix:** The escrow is unchanged. The chores repeat each deal that the alarm names, and `check` must then pass as before. A new claim allows that alarm only for a deal with no `when_from`
  whose call was open in a lost history. The dropped try needs a logged takeover at its own escrow during the call, and a short timeout or a fault there. It must have paid nothing.
  The story `a_withdrawn_key` kills all three copies under a waiting payment. If that gets this error, it must have moved nothing, and its repeat must commit. A second payment, which waits only for the key, must commit with no repeat.
- **Cost:** The judge allows that one error, which it used to refuse.
- **Also seen:** "not on the roster" and "has yet to recover", while [calls to a removed member](call-to-a-removed-member-waited.md) were refused. By the code, the first closes the escrow's link, which gives the second. Neither has shown since that was undone.
- **Test:** Six more cooked books in `a_calm_trade_has_exact_books_and_cooked_ones_are_caught`. The project's tests do not run the chores, which failed before the change.
