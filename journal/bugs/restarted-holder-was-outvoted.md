# Two copies went on without a record that the third had just come back with
- **Found by:** an independent test of voting out.
- **How it showed:** One of three copies was resumed from a snapshot, a second had been cut off since, and the third had restarted. The first two elected a leader that lacked confirmed records, though they could hear the third.
- **Cause:** Only a process that had talked to the resumed copy could tell it that it had gone back. The restarted one reported a longer log, which Raft ignores.
- **Fix:** While such a copy is heard, all that it came back with counts as committed, and so does whatever any copy has reported as committed. No vote is given or counted, and no new leader followed, for a less recent log.
  A leader that hears of entries of its term that it lacks has gone back. The restarted copy lends its entries while it cannot stand.
- **Rejected:** Waiting with no loan. A restarted copy that reaches only one other would then stop two sound ones.
- **Cost:** If that copy has only a checkpoint to give, the kernel waits until it reaches both others or is stopped. A checkpoint holds only what a second copy had too, so that wait comes only if the second has forgotten it, and is then right. Nothing in a failover from a dead leader changes.
- **Also found:** A copy did not say when it had stopped doubting its history, so a leader that was elected in the next half second started as on a backup.
  A pulse made a lagging copy follow a resumed leader unchecked, and that leader's reports misdated borrowed records.
  Seed 153 of the new test showed more: a leader that knew that it had gone back was elected again on its longer branch, by a copy that had neither. Such a leader now counts no votes.
- **Left:** A third copy that is heard only after the election is [the same as a dead one](copy-resumed-from-a-snapshot.md).
- **Tests:** the last four in crates/copies/tests/copies/resuming.rs, seen to fail without the fix.
