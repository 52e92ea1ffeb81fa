# A bank paid from another member's ledger
- **Found by:** cases money/04, operator/05, operator/06, user/01 and reports/01.
- **How it showed:** A new member whose name was that of a connected ledger emptied its accounts. So did banks whose names were exchanged in the network file.
- **Cause:** The hub bound a name to a bank, the escrow bound it to a ledger, and nothing compared the two. `enlist` also admitted a bank before the escrow had checked the name.
- **Fix:** [Seats](../seats.md). An upgraded hub checks its stored admissions, stops the wrong ones and raises `wrong_ledger`.
- **Tests:** `hub_rules.rs`, and `hub_rules/mole.rs` for a member's own vat.
- **Cost:** One question to the escrow before a bank's first call. A bank cannot change its name.
