# A repeat of a paid call was told "did not run"

- **Found by:** the independent test of clients (case clients/05; row 1.13).
- **How it showed:** A repeat with its fields in another order got `KeyReused`, `did_not_run`. So did one that was malformed or too large.
- **Cause:** The gateway and the libraries listed the errors that are in doubt, and the list was short.
- **Fix:** The rule is inverted. Of a keyed call, only its outcome and the kernel's backpressure may say "did not run". A library still says so under a key that it has just made.
- **Test:** `a_repeat_that_is_malformed_or_too_large_is_in_doubt_and_a_first_try_did_not_run` in crates/gateway/tests/gateway/retries.rs, and `test_a_malformed_repeat_is_in_doubt_and_a_first_try_is_not` in clients/python/tests/test_retries.py.
- **Cost:** Under a key of the caller's own, a malformed first try is in doubt too.
