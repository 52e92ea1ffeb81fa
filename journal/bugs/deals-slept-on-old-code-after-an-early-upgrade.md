# Deals slept on lost holds if the escrow was upgraded before the program
- **Found by:** the load of a rolling upgrade (`operator/upgrade-load 13 131 vats-first mid-b early-a`).
- **How it showed:** A leg came into doubt after the manual's steps were over. With slower answers to the deals' questions, step 3 found their holds listed and their settlements pending.
- **Cause:** A kernel of 0.4 offers no call to new code, and a later `vat upgrade` to the same module did nothing. Each deal was taken over, and refunded, only when its `when` woke it.
- **Fix:** Every `vat upgrade` offers the calls that are on old code.
- **Test:** `an_upgrade_to_the_same_module_offers_it_the_calls_that_are_still_on_old_code` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** Whoever upgrades in that order must repeat the command.

Other runs of that load, with `restore-hub`, made money. That was the load's fault: the sum was that of the debits which `adjust` had refused for want of funds, and it went on where step 5
says to find the settlement that funded them. It now does that, and the money adds up.
