# Playing a hub's members in one process

`bench hub` ran 300 real members beside the hub. They took most of the machine, so its figure could not show what the hub gains from more cores.

| Option | Why not |
|---|---|
| 300 nodes in one process | It saves processes, and none of their work. |
| Real kernels with no store | Estimated at 12 to 14 cores for 100,000 swaps a second. |
| The vats as native code on a small host | A second host to keep true to the first |
| **Members that speak the peer protocol themselves** | Chosen. They repeat the escrow's messages, so they can drift from it. |

The played members draw their operations from the drill's own plan, and keep real links, digests and books. Against drift, a test compares the entries that the hub gets from
played and real members.

Ten peers at 1,000 swaps a second with `--hold-swaps`, on a busy machine and with little optimisation:

| At the hub, for each swap | Played | Real |
|---|---|---|
| Cranks | 3.099 | 3.103 |
| Entries | 5.593 | 5.591 |
| Records | 0.325 | 0.227 |
| Logged bytes | 1,408 | 1,275 |
| CPU, µs | 658 | 448 |

The likely cause of the gap is that a real member sends only after a sync, so its entries arrive in groups. If so, the played figure errs low.
