# One alert fired at a sound bank, and one missed a dead letter

- **Found by:** the independent test as a user (user/19), and of assumptions (assumptions/17).
- **How it showed:** A wait for a queued payment was a slow call. A dead letter after two hours down was not new.
- **Cause:** Two long polls were not listed. Only the last hour was compared.
- **Fix:** The alert and the dashboard also leave out `payment` and `file_outcomes`. Dead letters are also compared with the last count before that hour. The tests give their `interval`, without which promtool 2.42 puts all samples at one time.
- **Cost:** Old dead letters alert for an hour if no count is known from the last day.
- **Test:** `a dead letter is new after an outage of hours` and the test of slow calls in deploy/alerts/vatkeep.test.yml, seen to fail without the fix.
