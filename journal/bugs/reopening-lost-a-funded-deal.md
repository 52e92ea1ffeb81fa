# Opening a deal again lost it, though it was funded

- **How it showed:** A restore dropped a deal's first try and kept its second. While the escrow was closed by another restore, a repeat of `open` failed, and took the deal with it. It could then only be refunded.
- **Cause:** The arbiter took any failure of `status` to mean that the escrow had no such settlement.
- **Fix:** It opens a deal again only if an escrow that has wholly recovered does not know it.
- **Test:** `a_funded_deal_whose_first_try_was_dropped_is_not_opened_again_while_its_escrow_recovers`
