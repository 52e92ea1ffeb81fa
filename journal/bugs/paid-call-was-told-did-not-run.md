# After a restore, both libraries said "did not run" of a call that had paid
- **Found by:** the independent test of the clients (case clients/480).
- **How it showed:** A `settle` was paid, its answer was lost, and the escrow's kernel was restored while the library retried. The retry threw
  in its first crank, and the library passed on `did_not_run`.
- **Cause:** After a try in doubt, the libraries kept their doubt only for the loss of a peer. A restored kernel can give a retry any outcome.
- **Fix:** They keep it for every outcome that says `did_not_run`.
- **Test:** `after_a_try_that_may_have_run_only_an_outcome_that_ran_ends_the_doubt` in crates/gateway/tests/gateway/retries.rs;
  `test_a_call_that_did_not_run_is_in_doubt_if_an_earlier_try_was` in clients/python/tests/test_retries.py.
- **Cost:** An error that follows an ordinary failover, or in Python a second's wait, is in doubt too. A look-up of the key gives the kernel's own word.
  A library cannot know of an earlier process's try, so a restored kernel's word for a saved key is still passed on.
