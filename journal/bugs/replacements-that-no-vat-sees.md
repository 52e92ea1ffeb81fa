# Replacements that no vat sees (open)
- **Found by:** the independent test of money (case money/740, the first below), and a review of the guards against a repeat.
- **How it showed:** An ID is paid twice, or opening balances are spent twice, with no alarm. The manual's steps, taken before clients come, avoid all but the last.
- **Causes:**
  - A ledger takes an earlier escrow's one answer as proof for good that a newcomer is another. A spare that later gets the lost one's clients is not asked again.
    Asking at every shared ID would refuse one sound escrow's payments whenever another is away, and would not stop a false "refunded". It was not built.
  - A ledger at a new kernel ID that only direct legs name gets no `connect`, and so looks like an added ledger.
  - A ledger knows a change of name by the escrow's witness, whose reference is another after a restore. So it misses a `replace` that no greeting of the same history came before.
  - If the escrow and the ledger both run modules of 0.4, none of the guards runs.
  - What 0.4 deployed takes its key or name from a fingerprint, so that a backup from before the upgrade comes to the same one. Two histories of one backup hand out the same fingerprints.
    A random one would let that backup pay every repeat again. The test shows this for arbiters only.
- **Tests:** the `known_issue_…` tests in newcomers.rs and left_by_0_4.rs, in vats/settlement/tests/settlement.
