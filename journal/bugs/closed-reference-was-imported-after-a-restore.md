# A member imported a closed reference after a restore that had lost its list
- **Found by:** known issue A1.
- **How it showed:** The operator who had shared it was withdrawn after the backup. Clients were suspended, but peers were not.
- **Cause:** A suspension covered only URLs.
- **Fix:** While it lasts, whatever a named operator has shared counts as closed. The operator repeats the withdrawal before `url keep`.
- **Test:** `a_restore_with_no_list_lets_no_member_import_a_reference_that_may_have_been_closed` in crates/cli/tests/commands/revocations.rs.
- **Cost:** A member must import such a reference again afterwards. A suspended kernel reads its record of actions at each boot. A sharing that came after the backup is known only from the list.
