# A copy whose disk had hung stayed sound, and kept the lead
- **Found by:** the independent test of copies (copies/05, 09).
- **How it showed:** No call ran while a checkpoint's sync hung, or while the log's did and one follower was behind.
- **Cause:** Nothing timed background work, and a leader's wait counted only once both followers had passed it.
- **Fix:** Background work that gets no further for 10 s is a trouble, and one follower that is ahead is enough.
- **Cost:** A sync of the rows that takes 10 s moves the lead. The limit then grows, up to 40 s.
- **Test:** `a_copy_whose_checkpoint_hangs_is_not_sound_and_does_not_lead` and the next in crates/copies/tests/copies/serving.rs. Both were seen to fail without the fix.
