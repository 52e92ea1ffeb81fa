# Tests excused more than the contract allows
- **Found by:** the independent reading of the project's history.
- **How it showed:** by reading. Each of these was loosened after it had failed.
- **Fix:**

  | Test | Now |
  |---|---|
  | The witness took any `QueueFull` | It needs a full disk, or a wait of 30 s. A doctored record shows that the claim can fail. |
  | The witness skipped the repeat of a settlement that a restored escrow listed, and took any "may have forgotten" | The repeat must say refunded, and the doubt must give a reason that would excuse a refund. |
  | The drill excused any one-way message before a lost disk | Only one that may still have been on its way, or whose receiver kept nothing. |
  | The oracle allowed doubt anywhere once any state was lost | Only for a call that was made before the loss, or leads to something that was. |
  | The oracle let a slow vat shed any call | Only one that has waited 30 s. |
  | The oracle forbade any decline of a call that removes something | It was wrong: docs/reference/storage.md allows one that adds over 16 KiB, and so now does the oracle. |
  | The witness could wipe one kernel while it moved another's store | The moved store then rightly waits for a new incarnation, which the storm cannot judge (`losses`, seed 7). The two now strike in turn. |
  | The oracle takes `Abandoned` on trust | Kept. It fails if the resolver turns up again, and each run ends with every vat using all that it can reach. |
  | The simulator booted a leader later than a node did | A node too now boots only on a committed log, and the simulator's own rule is gone. |
  | No test caught a stale greeting | `a_greeting_that_lacks_the_peers_newest_mark_makes_no_link` in crates/kernel/tests/clones.rs. |
  | `bench backlog` raised its own limit, and exited 0 past 60 s | It uses the defaults, and exits 1. |

- **Cost:** a new leader boots one round between the copies later.
