# Restoring an escrow refunded its funded deals

- **How it showed:** A deal's `when` was a promise of another kernel's. The escrow's new incarnation broke it, and the deal was refunded though no one had ruled.
- **Cause:** Every rejection counted as a refusal. Also, a second restore woke the call that waited a day for a repeat, which then refunded at once.
- **Fix:** Such a `when` is lost, and the deal stays funded. A settlement may name a vat that gives it again by a grant, as the arbiter does.
- **Turned down:** Having the arbiter's `connect` repeat its deals. Their tellers break in the same restore, and the deals would depend on an operator's acting within a day.
- **Tests:** `a_deal_whose_when_breaks_with_its_escrows_restores_stays_funded_for_a_repeat`, `a_funded_deal_waits_for_its_ruling_or_its_term_through_a_restore_of_the_escrow_or_the_arbiter`
