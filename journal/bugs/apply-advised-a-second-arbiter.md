# `apply` advised a second arbiter
- **Found by:** the independent test of money.
- **How it showed:** Once an arbiter's desk had changed, `apply` exited with 3 and said to "choose another name". That deploys an arbiter with another key.
- **Cause:** The advice for a vat with other arguments ignored the state that the first one has.
- **Fix:** It says to give the vat what has changed. A second arbiter opens no deal in any case until its operator says whose place it takes.
- **Test:** `an_arbiter_under_another_name_beside_the_first_asks_for_its_key` in vats/arbiter/tests/three_days.rs, and the message in crates/cli/tests/commands/network_file.rs.
- **Cost:** None.
