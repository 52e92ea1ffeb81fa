# The manual released one currency's half of a committed exchange
- **Found by:** a review of the escrow's fixes (case money/52).
- **How it showed:** After the escrow's restore, step 3 released the dollar holds of an exchange whose euro legs were paid.
- **Cause:** It took lines that sum to zero for a whole settlement, though direct legs and those of 0.4 state no count.
- **Fix:** Only lines that state `legs` prove that a settlement is whole. Otherwise the operator gets it from its client.
- **Test:** `the_manual_does_not_take_half_of_an_exchange_with_direct_legs_for_the_whole` in
  vats/settlement/tests/settlement/model.rs, on the model's copy of the step.
- **Cost:** More work by hand.
