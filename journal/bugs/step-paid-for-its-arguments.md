# Each step of a loop paid for the whole of an argument
- **Found by:** the independent test of the SDK's fixes (case vats/566).
- **How it showed:** A loop over 300 payments ran out of fuel, where 2,000 had fitted.
- **Cause:** Every capture of a closure had come to be watched for changes, and a list was not asked whether it is plain, since that could bind a type that is yet to be inferred.
- **Fix:** An argument's type is stated, so it is asked.
- **Test:** `a_step_does_not_pay_for_a_plain_argument_that_it_names` in crates/testkit/tests/sdk/plain.rs.
- **Cost:** A local list, and an argument that is not plain, still cost their size at each step that names them.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
