# An audit during a drain took five times the memory budget
- **Found by:** the test at scale (case scale/03; row 3.5).
- **How it showed:** With `memory_bytes` at 1 GiB, `audit` after a long partition took the kernel to 4 or 5 GB.
- **Cause:** The recount reads the tables as of one moment, so each change to an unread row saved its old value, and each new row
  a marker that outlived it. Nothing limited that, and Ctrl-C did not stop it. `object why` takes the same walk.
- **Fix:** A marker goes with its row. The saved rows are weighed, and past an eighth of the budget the walk is given up: `audit`
  says so and exits with 3, and `object why` fails. A walk that no one waits for ends.
- **Test:** `a_recount_is_given_up_rather_than_outgrow_its_memory_and_the_next_one_is_exact` in crates/kernel/tests/audits.rs.
- **Cost:** During a large drain the recount may have to be run again afterwards. The comparison with peers still finishes.
