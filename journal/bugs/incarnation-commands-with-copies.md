# `incarnation new` and `cancel` did not do what they said with three copies
- **Found by:** the independent test of the operator's tools (cases operator/12 and recovery/83; row 3.8).
- **How it showed:** With every store lost, a request at copy 2 or 3 began nothing. `cancel` at one copy said that the
  next start would carry on, and it did not.
- **Cause:** Only the lowest number could found a log, and `cancel` left out that each copy has its own request.
- **Fix:** Of the copies that were asked, the lowest founds the log. `cancel` says to run it at every copy.
- **Test:** `any_copies_that_are_asked_to_found_an_empty_kernel_found_one` in crates/copies/tests/copies/histories.rs;
  `with_every_store_lost_a_request_at_any_copy_begins_an_incarnation` in crates/cli/tests/commands/lives.rs.
- **Cost:** None.
