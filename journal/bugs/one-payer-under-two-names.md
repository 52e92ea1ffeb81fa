# A try tripped on its own hold

- **How it showed:** A settlement that debited one account under two connected names of its ledger was always refused as `under_way`. Version 0.5.0 committed it.
- **Cause:** Each name is a connection, and the second share found the key held under the first.
- **Fix:** Shares with one number from one escrow are one try, at a reserve and in a book.
- **Test:** `an_account_pays_under_two_names_of_its_ledger_once_and_gets_both_legs_back`
