# A copy whose directory had turned read-only exited at the next election
- **Found by:** a test of the fix for leads/16 (case copies/42).
- **How it showed:** It could not remove a file that was not there, and the kernel stopped.
- **Cause:** That fix removed the markers without looking, and Linux answers EROFS before it looks for the name.
- **Fix:** A marker is removed only if it is there.
- **Test:** Only the case: a read-only mount needs root.
- **Cost:** None.
