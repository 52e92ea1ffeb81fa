# A bank's follower was not told of a restore
- **Found by:** the independent test of the tools.
- **How it showed:** `worker webhooks` posted notices under numbers that it had used, with no `restored`.
- **Cause:** A bank moved a lost history's cursor back in silence.
- **Fix:** That page comes at once and has `last_shared`, and the worker posts `restored` before its rows. It is no error, so followers written for 0.6 go on.
- **Cost:** None.
- **Test:** `a_banks_follower_is_told_of_a_restore`. It was not run without the fix; the finder's case failed then.
