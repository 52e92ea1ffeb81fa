# A short payment read every offer of its account
- **Found by:** cases money/01 and limits/03.
- **How it showed:** With no fault, one account with many `may_wait` payments had 5,800 of 20,000 other accounts' funded payments refunded for good.
- **Cause:** For each reserve that lacked funds, the ledger asked of up to 1,000 offers whether they were still held, and each question read that offer's whole batch. The shared message trapped. Past 1,000 offers the sum was also too low, so a payment was refunded where it should have got `busy`.
- **Fix:** Each account's offers have a running total, which an upgrade counts in slices. A crank reads a batch's shares once.
- **Left:** If a `vote` that was open at the upgrade declines an offer, its old code leaves that amount in the total. A short payment of that account may then get `busy` in place of a refund, while the account has other holds.
- **Test:** `no_mix_of_tries_listings_prunes_and_restores_traps_a_ledger` and `the_offers_that_an_earlier_version_held_are_counted_by_the_upgrade` in vats/settlement/tests/settlement/ledger_sizes.rs.
- **Cost:** Three look-ups and one write as an offer is made, and as it ends. Two new maps.
