# A failed call looked done in the record
- **Found by:** the independent test of membership (members/11).
- **How it showed:** Its client had stopped waiting, and it got no second line.
- **Cause:** Only a call with a key or a waiting client had its end reported. The open calls were listed in memory, up to 4,096.
- **Fix:** They are stored, with no limit, and each one's end is reported. They share an existing table, so that a copy of 0.6 still reads the log.
- **Cost:** A row for each recorded call while it is open.
- **Test:** `a_call_that_fails_after_its_client_has_gone_and_its_kernel_has_restarted_gets_its_second_line` in crates/cli/tests/commands/record.rs. It was seen to fail without the fix.
