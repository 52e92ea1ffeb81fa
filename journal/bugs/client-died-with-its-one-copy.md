# A worker or client with the leader's address stopped with that copy

- **Found by:** the independent test as a user (user/12), and of reports (reports/11).
- **How it showed:** The kernel served, but no webhook came, and screened payments timed out.
- **Cause:** A client learned of another copy only by a redirect, which a leader never sends.
- **Fix:** The gateway lists its copies when asked, and all four libraries add them. A listed loopback address may be another kernel's, so requests there name the kernel that they mean, and any other refuses. `--also-at` gives a command more addresses to start from.
- **Cost:** A client with one address now keeps a standby at each other copy.
- **Test:** `test_the_leader_s_address_is_enough_to_outlive_it` in clients/scenarios/test_finding.py, seen to fail without the fix.
