# The last checks of 0.5.0

They ran on 32 shared cores, at a load of 20 to 120, so they say little about time. `b84779a` has the last change to the product. `8c48618` lacks the last
fixes to full disks, the escrow, `apply`, `call` and the Rust client.

| Check | Commit | Result |
|---|---|---|
| Simulator, one copy and three | `c4cb4bc` | Of 40,000 and 20,000 seeds, three failed: [a bug](bugs/command-overtook-a-full-steps-consequences.md), [a known issue](bugs/refill-slows-a-backlog.md), and [a gap in the oracle](weakened-tests.md). |
| | `8c48618` | Seeds 0 to 42,499 pass. |
| | `b84779a` | Seeds 0 to 19,999 pass. There was no time for 100,000. |
| Planted bugs | `8c48618` | The simulator caught all 11, and the drill its 6. Four of the drill's were caught only as records that could not be read. |
| `vatkeep-witness --seed 7 --all` | `b84779a` | 69 of 72 parts held. Two storms stopped where `reconciled` asked to be repeated; they pass now that the witness repeats it. `a_spared_follower_takes_over` could not set its stage in two runs at a load over 50, and passed at 20 to 30. |
| `vatkeep-witness upgrade` from 0.4.0 | `8c48618` | All five parts held. |
| Fault workloads | `8c48618` | `lost-machines` [fails](bugs/three-copies-fall-behind-the-peak.md). `overload` and `mixed-versions` pass, the latter with kernels 0 to 2 on 0.4.0. Every invariant held, and limits of time were missed, in `faults` (with one copy and three), `power-cuts`, `full-outboxes`, `lost-disks`, `bursts`, `release-storm`, `drop-storm`, `stranded-callers` and `small-hub`. |
| An independent record of clients' requests, with one copy and three | `8c48618`, `b84779a` | 31 and 24 runs passed, with no lost data and no false answer. One more failed: an old store was started while both peers were cut off from the true one, so they confirmed it and fenced the true one, as the guarantees say they may. |
| `hub`, `peak` and the `cluster-` workloads | | Not run. |
| The cases of 0.4.0's bugs | `8c48618` | [Their own page](first-cases.md) |
