# The right name was refused for its case or punctuation

- **Found by:** the independent tests of a user's tasks (user/10) and of reports (reports/14).
- **How it showed:** `STRAUSS` was not `Strauß`, and a decomposed alias was unknown.
- **Cause:** Text was only put in lower case, and only ASCII had punctuation.
- **Fix:** Names are normalized and folded, with Unicode's punctuation. An alias keeps its key, and another spelling
  finds it unless the bank has had two that it could mean.
- **Cost:** Unicode's tables make the bank's module larger.
- **Test:** `case_composition_and_punctuation_do_not_count_in_any_script` in
  vats/payments/tests/payments/aliases.rs, which was seen to fail without the fix.
