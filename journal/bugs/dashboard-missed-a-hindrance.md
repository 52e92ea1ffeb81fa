# The dashboard did not call critical a kernel that refused every call

- **Found by:** the independent test as a user (user/20).
- **How it showed:** A full disk was `attention`, while `check` said CRITICAL.
- **Cause:** It never asked for the hindrance.
- **Fix:** It asks, as `check` does.
- **Cost:** One more question a sample, so 48 kernels are asked at once and not 56.
- **Test:** `test_a_kernel_that_runs_no_new_calls_is_critical` in clients/python/tests/test_dashboard.py, seen to fail without the fix.
