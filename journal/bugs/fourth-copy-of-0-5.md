# A fourth copy that began on 0.5 deposed every leader once it was upgraded
- **Found by:** the independent test of copies (copies/03).
- **How it showed:** Two thousand terms passed in a minute.
- **Cause:** Its checkpoint had no digest, which looked like proof that the leader had gone back.
- **Fix:** A log of four copies is not sent to one of 0.5, and the alarm says to upgrade it. A store that is already so must be emptied.
- **Cost:** None.
- **Test:** `a_fourth_copy_of_0_5_is_sent_nothing_until_it_is_upgraded` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
