# Three tests could fail on a crowded machine
- **Found by:** a full CI beside other builds.
- **How it showed:** One missed "withdrawn" in a kernel's log, and one found a port in use that it had just closed.
- **Cause:** Warnings of slow syncs pushed the line out of the log's last 15. A process that another test was starting still had the socket.
- **Fix:** Two tests read the whole log, and the third waits until nothing listens.
- **Tests:** `both_keys_are_rotated_under_load_and_no_payment_fails` and `a_change_of_copies_that_is_refused_changes_nothing`, each seen to fail once.
