# A vanished backup shut its original out even with the arbiter in reach
- **Found by:** running admitted/43 with a command to end the reservation.
- **How it showed:** The original was told only "it closed the connection". It never learnt of the contest, so it could not appeal.
- **Cause:** The node sent a connection's last bytes for every refusal but that one. The simulator has its own sockets, so appeals worked there.
- **Fix:** It sends them.
- **Cost:** None. A member that runs 0.6 still does not.
- **Test:** `an_original_hears_that_a_vanished_backup_has_reserved_a_member_and_can_take_it_back` in crates/cli/tests/commands/operators.rs. It was seen to fail without the fix.
