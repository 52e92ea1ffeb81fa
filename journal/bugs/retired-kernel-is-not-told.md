# A retired kernel is not told, so its own promises wait (open)

- **Found by:** the independent reading of the documents.
- **How it shows:** its calls to the kernel that retired it stay open, as across a cut, until its operator retires that kernel too.
  It raises the alarm for an absent peer, and `peer list` says that its key is not on the other's roster.
- **Cause:** retiring withdraws the peer's keys, so TLS refuses it exactly as it refuses a key that is only being replaced.
- **Why it is left:** to say more, a kernel must still know withdrawn keys in its handshake. And the word would end the pair for good at
  the other side, putting its calls in doubt with no operator's consent. Nothing is lost while it waits.
- **Test:** `known_issue_a_retired_kernel_is_not_told` in lab/sim/tests/scenarios/incarnations.rs.
