# A member whose key a thief had rotated away was not told
- **Found by:** the independent test of suspicions (suspicions/31).
- **How it showed:** It was shut out, and its `check` was OK.
- **Cause:** A dialler told nothing to a withdrawn key.
- **Fix:** It tells such a key the statements about its member. A kernel that no one can dial raises an alarm once members have refused its key for 10 s, and none has taken it.
- **Cost:** The holder of a withdrawn key can read its member's part of the charter, which is no secret.
- **Test:** `a_member_whose_key_a_thief_has_rotated_away_is_told_and_can_be_admitted_again` and `a_member_that_a_thief_has_moved_and_shut_out_raises_an_alarm` in crates/cli/tests/commands/thefts.rs. Both were seen to fail on 0.6.0.
