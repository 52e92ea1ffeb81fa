# A repeat with another spelling was told "did not run", and its first try then ran
- **Found by:** the independent test of suspected faults (suspicions/09).
- **How it showed:** The repeat got `OutboxFull` while the first try waited at the door on another stream. The payment then committed.
- **Cause:** The door compared arguments by their bytes, so the repeat got a place of its own, ahead of the first try.
- **Fix:** It compares canonical forms when the bytes differ. No call goes ahead of a waiting one with its key, whatever its arguments.
- **Cost:** None for a call whose key is not waiting.
- **Test:** Both tests of crates/kernel/tests/repeats.rs, seen to fail without the fix.
