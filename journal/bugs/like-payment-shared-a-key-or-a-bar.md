# A payment shared the key, the bar or the exemption of one like it
- **Found by:** earlier tests (E26), and reading the fixes for fast clocks (E29, and a repeat after E30).
- **How it showed:** Another bank's equal order took the key of an offer that a restore had lost, and expired. A payment was declined since another with its ID and deadline had been called off. The repeat of an order that 3ff6ef27 had given up exempted the first sending too, which was then paid.
- **Cause:** Nothing in a payment's terms said which bank paid. Bars named less still: the details' hash, or any hash.
- **Fix:** [One identity](../keys-of-payments-between-cores.md#the-origin). The details' hash covers the paying bank's address, and a bar or an exemption names the payee's key. A bank's bar on its own order names the paying account.
- **Tests:** `identities.rs`, whose first test draws the cases from seeds; `a_bar_with_an_account_stops_only_what_debits_that`.
- **Cost:** Eight bytes in each offer and each stored payment, and a second hash at each ledger. A verdict of a bank of 3ff6ef27 takes a slower path. A bank that is restored to before its upgrade lacks later payments' details until it is upgraded again, and until then calls their repeats `paid_before`.
- **What is left:** While the payee's bank runs 3ff6ef27, payments to it have no origin, and so have the old identity.
