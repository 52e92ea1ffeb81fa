# A member's name passed for another's ID

- **Found by:** the independent test of leads (case leads/27; row 2.7).
- **How it showed:** `member card` printed a stranger's card, and `key prepare` listed our key under it.
- **Cause:** Look-ups preferred names.
- **Fix:** What reads as an ID is only an ID, and `member add` refuses such a name.
- **Test:** `a_name_never_passes_for_an_id` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
