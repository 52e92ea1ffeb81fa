# A cancelled one-way call was reported under no name

- **Found by:** the independent test of the Rust SDK (sdk/08).
- **How it showed:** `failure.method` was empty if `Vat::cancel` returned a rejected promise.
- **Cause:** That crank did not know its call's label.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `a_cancelled_call_is_reported_under_its_name` in crates/testkit/tests/sdk/notices.rs. It failed without the
  fix.
