# An heir hid the legs of what it had called committed

- **Found by:** the `empty` mode of the recovery load, in a [review of the money changes](../money-review.md).
- **How it showed:** An escrow was lost, and its heir answered five repeats with "committed". Their ledgers were then lost too. After the manual's steps the heir still said so, and no ledger had a leg.
- **Cause:** `outcomes` listed no legs for a settlement that another escrow had paid, so that they would not be put back under two names.
- **Fix:** It lists them as `settled_legs`, which step 4 puts back under the name in `settled_by`.
- **Test:** `a_spare_that_has_called_it_committed_can_put_its_legs_back_once_the_first_escrow_is_lost` in vats/settlement/tests/settlement/elsewhere.rs.
- **Cost:** One more case in step 4.
