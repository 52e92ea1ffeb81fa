# An export or a proof with added text passed `verify`
- **Found by:** the independent test of suspicions (suspicions/28).
- **How it showed:** Any text could be put in a `signature` on an earlier line. Reading showed the same for any field beside a proof in JSON.
- **Cause:** Neither was read.
- **Fix:** Only the last line may have a signature, and a proof's JSON may have nothing else.
- **Cost:** None.
- **Test:** `every_way_to_create_money_is_recorded_and_no_edit_of_an_export_passes` in crates/cli/tests/commands/audit.rs, and `a_slow_settlement_is_explained_traced_and_proved_after_it_has_ended`, for proofs. Both were seen to fail without the fix.
