# Java could not read or pay another bank's account past 2^63

- **Found by:** the independent test of reports (reports/13).
- **How it showed:** One cent from such an account made a page of a statement `BadResult`.
- **Cause:** Accounts were `long`.
- **Fix:** `Party`, `Leg` and `Item` have a `BigInteger`, and keep their constructors for a `long`. A bank chooses its own numbers, so those stay `long`, and a larger one is `BadResult`.
- **Cost:** Code that reads `account()` of those three must change.
- **Test:** `test_a_statement_shows_a_payer_whose_account_is_past_63_bits` in clients/scenarios/test_scenarios.py, seen to fail without the fix.
