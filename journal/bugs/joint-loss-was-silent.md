# Payments within a bank vanished with that bank and its hub, in silence
- **Found by:** the independent test of clients' records, which lost 34 and did not trace them. Its record was not kept, so this trace is from its layout, and from a test of that.
- **How it showed:** Both parties reopened by themselves, without the payments.
- **Cause:** In that load each escrow and each ledger has its own kernel. A payment within one bank then has two records, at the hub and at the bank, and gets no witness, since no one disk has both. The fault `joint` restores just those two. The directory vouches for both logs, which have no payments.
- **Fix:** Only the silence is fixed. An escrow that still awaits a ledger's report, and is asked for that ledger's book, raises `joint_loss` until its operator dismisses it. That is in its log, since a second restore would meet a ledger that lacks nothing.
- **Not chosen:** A witness for every settlement with one ledger. It would add a round trip to each, and three lost kernels would still undo it. To stay closed would stop a hub for every bank, and bring nothing back.
- **Cost:** The alarm also comes when nothing was lost, as when both stores were moved at once. No party can tell.
- **Left:** The ledger raises nothing. Its operator hears from the escrow's.
- **Tests:** vats/settlement/tests/settlement/joint.rs. The first failed without the fix.
