# A repeat was refused for a large float, and `-0.0` got the outcome of `0.0`

- **Found by:** the independent test of admitted faults (admitted/22).
- **How it showed:** `1e+16` and then its digits, under one key, were `KeyReused`. `-0.0` was taken for a repeat of `0.0`.
- **Cause:** The form that is digested made a whole float an integer only below 2^53, and dropped the sign of zero.
- **Fix:** Every whole float of up to 128 bits is the integer that it exactly is, and `-0.0` stays a float. A digest that differs is also compared in the form of 0.6, for large floats.
- **Cost:** A repeat across the upgrade of a call that has `-0.0` may be `KeyReused`, which is in doubt.
- **Test:** `a_repeat_is_told_by_what_its_arguments_mean` in crates/cli/tests/clients/spellings.rs, seen to fail without the fix.
