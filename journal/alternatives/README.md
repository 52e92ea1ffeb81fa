# Alternatives

This is the code of designs that were tried and not chosen. Nothing here is built or tested. Each patch applies to the commit beside it:

```sh
git worktree add ../trial COMMIT
git -C ../trial apply "$PWD/journal/alternatives/PATCH"
```

| Patch | Applies to | What it tries | Its page |
|---|---|---|---|
| [accrual-detector.patch](accrual-detector.patch) | `34631eea` | Patience with a leader, from the gaps between its messages | [patience](../patience.md) |
| [aliases-as-items.patch](aliases-as-items.patch) | `36161eeb` | Keeping a crank of many aliases on the kernel's thread | [loading-files](../loading-files.md) |
| [await-every-pass.patch](await-every-pass.patch) | `23f5a5c1` | Confirming nothing while the archive is sent all rows again | [archive](../archive.md) |
| [busy-streams-aside.patch](busy-streams-aside.patch) | `170b93eb` | A busy client's stream on another thread | [thread-cost](../thread-cost.md) |
| [caps.patch](caps.patch) | `daa5d9dd` | Caps on a member's net debit, with metrics and alerts | [caps-stay-off](../caps-stay-off.md) |
| [cold-code/ordered-functions.patch](cold-code/ordered-functions.patch) | `6287029f` | Linking hot functions together. Its script fills in the list. | [cold-code](../cold-code.md) |
| [commit/switches.patch](commit/switches.patch) | `7d028134` | Policies for sealing and syncing | [commit](../commit.md) |
| [crank-cost/bump-allocator.patch](crank-cost/bump-allocator.patch) | `d4a66e32` | A bump allocator in vats | [crank-cost](../crank-cost.md) |
| [crank-cost/switches.patch](crank-cost/switches.patch) | `cb8b074b` | Ways to meter fuel | [crank-cost](../crank-cost.md) |
| [crew-size/first.patch](crew-size/first.patch) | `070aee0b` | How many threads help with vats: first trial | [crew-size](../crew-size.md) |
| [crew-size/second.patch](crew-size/second.patch) | `f4d47905` | The second trial | [crew-size](../crew-size.md) |
| [crowd-writer.patch](crowd-writer.patch) | `be069fd2` | Another writer for links that are seldom used | [storm](../storm.md) |
| [epochs-in-logs.patch](epochs-in-logs.patch) | `ef5994fe` | Each party logs its counterparties' epochs | [recovery](../recovery.md) |
| [finishing-first/clients-share.patch](finishing-first/clients-share.patch) | `fcc35280` | A fixed share of the thread for a hub's clients | [finishing-first](../finishing-first.md) |
| [finishing-first/files-apart.patch](finishing-first/files-apart.patch) | `fcc35280` | The drill's files on a connection of their own | [finishing-first](../finishing-first.md) |
| [floods-switches.patch](floods-switches.patch) | `dc9098f3` | Ways to keep a flood of timers out of clients' way, with a trace of rounds and lanes | [floods](../floods.md#when-the-least-round-is-too-much) |
| [footprints/switches.patch](footprints/switches.patch) | `1408165e` | Ways to prefetch rows | [footprints](../footprints.md) |
| [last-rig.patch](last-rig.patch) | `7491d74f` | The last three cases on the load's rig, and no other | [one-rig](../one-rig.md#the-rigs-grew-back) |
| [late-audit.patch](late-audit.patch) | `55fe30fd` | The kernel's first draft of sketches, whose cold reads expose a late audit | [seeds-that-outrun-their-checkpoints](../bugs/seeds-that-outrun-their-checkpoints.md#an-audit-that-was-late) |
| [lazy-third-copy.patch](lazy-third-copy.patch) | `700fcfd7` | Sending to the second follower only every 5 ms | [failover](../failover.md) |
| [calm-copies/](calm-copies) | `1f3fad8a` | Sending the reserve its records in bunches, and a test that counts what copies do | [calm-copies](../calm-copies.md) |
| [second-sync/switches.patch](second-sync/switches.patch) | `b07b7063` | Switches that divide a swap's wait in `main.toml` | [second-sync](../second-sync.md) |
| [cheap-syncs/switches.patch](cheap-syncs/switches.patch) | `53c2ba48` | More of those, with the time of each phase of a kernel's loop | [cheap-syncs](../cheap-syncs.md) |
| [cheap-syncs/patient-acks.patch](cheap-syncs/patient-acks.patch) | `1f3fad8a` | A few acknowledgements, and a short outbox's trim, wait 100 ms for a group | [cheap-syncs](../cheap-syncs.md) |
| [cheap-syncs/echo-in-state.patch](cheap-syncs/echo-in-state.patch) | `43ed5479` | A single copy writes its echo to `state`, beside the group | [cheap-syncs](../cheap-syncs.md) |
| [lone-copies](lone-copies) | Any | Counts the wake-ups, CPU and packets of small members' copies | [light-members](../light-members.md) |
| [light-members.patch](light-members.patch) | `b4b13c85` | Fewer messages between a small member's copies | [light-members](../light-members.md) |
| [matched-instructions.patch](matched-instructions.patch) | `23bb6eae` | Settlement by matched instructions | [protocols](../protocols.md) |
| [module-size/shared-heads.patch](module-size/shared-heads.patch) | `16cf7ab5` | The codec's heads out of line | [module-size](../module-size.md) |
| [no-stop-token.patch](no-stop-token.patch) | `e1b57e87` | Two voters that never go on after a clean stop without the third | [the lapsing token](../bugs/stop-token-outlived-a-run-elsewhere.md) |
| [no-suspects.patch](no-suspects.patch) | `d50c6f84` | No tracing of cycles, to measure its cost | [figures-0.3.0](../figures-0.3.0.md) |
| [numbered-holds.patch](numbered-holds.patch) | `7109e7cb` | Holds as numbers, and not objects | [settlement-redesign](../settlement-redesign.md) |
| [outcomes-under-keys.patch](outcomes-under-keys.patch) | `388d7573` | Each outcome under its idempotency key | [keys](../keys.md) |
| [overlap/batches.patch](overlap/batches.patch) | `e7376b22` | When a commit group ends | [overlap](../overlap.md) |
| [overlap/syncs.patch](overlap/syncs.patch) | `c455dc94` | Overlapping syncs | [overlap](../overlap.md) |
| [overload-designs.patch](overload-designs.patch) | `87183edc` | Each cure for an overload after a cut | [overload](../overload.md) |
| [pins-in-the-log.patch](pins-in-the-log.patch) | `b31bd023` | Pinned URLs in a party's log | [pinned-url-dies-in-a-restore](../bugs/pinned-url-dies-in-a-restore.md) |
| [prefetched-descent.patch](prefetched-descent.patch) | `43ab6260` | Prefetching the way down the tree | [absent-keys](../absent-keys.md) |
| [probed-urls.patch](probed-urls.patch) | `ce9cdc5d` | Remembering URLs while a batch is joined | [batch-methods](../batch-methods.md) |
| [reset/options.patch](reset/options.patch) | `7d028134` | Ways to reset a vat's memory | [sandbox](../sandbox.md) |
| [sockets/three-designs.patch](sockets/three-designs.patch) | `3c420bb4` | Three ways to move sockets off the thread | [hub-thread](../hub-thread.md) |
| [spacing/seal-first.patch](spacing/seal-first.patch) | `8a1fdfcc` | Sealing a group first | [spacing](../spacing.md) |
| [spacing/switches.patch](spacing/switches.patch) | `8a1fdfcc` | Gaps between groups. Apply `seal-first.patch` before it. | [spacing](../spacing.md) |
| [storage/replay/trace.patch](storage/replay/trace.patch) | `2f42b75b` | A trace of the store's work, to replay on its rivals | [storage](../storage.md) |
| [threads/batches.patch](threads/batches.patch) | `5a5f4361` | Which thread syncs, and when a group ends | [threads](../threads.md) |
| [threads/stale-timer.patch](threads/stale-timer.patch) | `8d774ccf` | The kernel replaces a timer that is set too early | [one-thread-a-copy](../one-thread-a-copy.md) |
| [threads/three-copies.patch](threads/three-copies.patch) | `5a5f4361` | The same with three copies | [threads](../threads.md) |
| [tally.patch](tally.patch) | `53c2ba48` | Logging the cranks of each method, and their time | [the-busiest-bank](../the-busiest-bank.md) |
| [throttle-by-period.patch](throttle-by-period.patch) | `cc9edcb7` | Throttling refused clients by period | [admission](../admission.md) |
| [waits/trace.patch](waits/trace.patch) | `93d12b69` | A trace of each wait | [waits](../waits.md) |

The other files are probes, scripts and designs that stand alone. To find the page of one, search the journal for `alternatives/NAME`.
