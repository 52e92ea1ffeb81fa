# The outside check of 0.6.0

An independent check recorded what clients sent and got back on real processes while kernels failed, and checked that against the [promises](../docs/promises.md).
The whole check ran four times, the last at 89217346, after the last change to the program. It ran on one crowded machine, so it says nothing of speed. Its scripts are not in the project.

## The last run

| Load | Copies | Requests | Faults | Restores | Result |
|---|---|---|---|---|---|
| *Record*: `lab/known/record/load` of 510e1094. One run has one core for vats, full disks and power cuts. In two others, 114,050 cranks ran side by side. | 1, 1, 3, 4 | 191,066 | 181 | | Held |
| *Scheme*: governors, a directory, a hub and two banks, called by the four libraries. One run has 32 MiB, files of 2,000 items and cuts of up to 12 s. | 1, 1, 3, 4 | 38,439 | 124 | 49 | Held |
| *Mills*: seven TypeScript vats, called by the four libraries, and upgraded with calls open | 1, 3, 4 | 21,204 | 79 | 16 | Held |
| `money/recovery` of 510e1094: joint losses, old backups, emptied kernels and deals | 1, 3 | 5,781 | | 8 rounds | Held |
| `upgrade-load` of 510e1094, from 0.5.0, with kills | 1 and 3 | 7,041 settlements | | | Held |
| *Record*, with faults amid floods of another vat | 3 | | | | **No verdict** |

The last row stopped because a read of the flooded vat took over the rig's 30 s. With the promised 60 s it was run once more, and held over 27,244 requests; that read took 15.5 s.
Settlements' p99 was then 23 s, and 11 s with the program of 510e1094 beside it. One run each, at a load average of 130, cannot tell a slower program from noise.

Faults were kills, stops, pauses, cuts, hand-overs and wiped copies, and for *Record* also old, damaged, slow and failing disks. Restores were from files and from the archive, one at a time in *Scheme*.
The two new judges caught each of five forgeries.

| Promise | How it was checked |
|---|---|
| Once and in order, or the sender is told; atomic cranks; true effects | *Record*, *Mills*: senders' and hearers' diaries match each other and every answer. |
| Settled within 60 s; restarts reject only what they must; no span ends early | *Record*, *Mills* |
| One identity; exports match imports; garbage goes | *Record*: row counts return. All: `audit`. |
| Nothing leaves early; no stale read; a refusal leaves nothing | *Record*: every answer fits the final order and real time. |
| A key has one outcome | *Record*; *Mills*, also from one library to another |
| An ID is paid once and whole; every answer stands | *Scheme*: repeats and races at two escrows, by name, by alias, in files, across a split and with `id_per_payer`, against the ledgers' lines |
| Parties recover unaided; the archive lacks at most 2 s | *Scheme* calls no operator. *Mills* excuses only calls that were open in those 2 s or the outage, or told one-way in the 10 s before. |
| A forgotten dated ID does not pay again | *Scheme*: 150 repeats after pruning and a restore |
| Returns, requests, cancels, freezes, screening, payrolls, windows, statements and webhooks | *Scheme*, against the lines. The receiver fails, and the worker is killed. |
| A withdrawn operator changes nothing; each action has its line; proofs are true, and edited ones fail | *Scheme*, at each copy |
| A replay sees the same values; old code keeps new fields | *Mills* |
| A quorum decides; a member that is shut out stays out | A kernel goes back to old files in each way, while only that member runs. |

## What broke

| At | What | Now |
|---|---|---|
| 510e1094 | After a restore, a webhook gave a commit that another escrow had made under a second key. Only refunds were known to. | Fixed by 9f3e3685, and not seen since |
| 5ed9c49d | One copy with an empty store, old `roster.*` and `incarnation new` ran an expelled member's calls. | Fixed by 8f4a6ddc, and tried again |
| 510e1094 | `apply` said only "Nothing to change" while its escrow and ledger were closed. | It names them, and still succeeds. |
| 1a8fdbc9 | A failed condition near a mandate's limit was an error, where the table of codes had only a refund. No money moved. | The table has both. |

## The storm of four copies that had never passed

**The judge was wrong.** After 60 s it read the books, while its client went on repeating open calls. That was made again with two kernels of four copies on one shared core:
131,980 requests and 63 faults, with the books read twice. Read early, they broke twelve claims, conservation among them. Read after the drain, the same history broke only the two about time.

Calls waited for up to 274 s there, with 172,598 `Busy`. The followers were starved, and were killed before they had compiled the ledger: most of their cached code dates from second 211.
The [earlier run](review-of-members-operators-and-copies.md) was not examined, so that cause of its 1.1 million `Busy` is a guess. With cores to spare, the same load held over 160,169 requests and 110 faults.

The judge also lacked three answers of 0.6, and was given them: the errors `busy` and `condition_failed`, each of which must have a true cause and leave nothing, and
a second call's "pending" for a try that is then refused. One of my own checks raced a `SIGSTOP`, and saw a late commit that was not late.

## The wrong answers of 0.5.0

| Was | Tried | Result |
|---|---|---|
| A spare escrow pays again | The first case, and *Scheme* | Not broken |
| Direct legs spend a replaced ledger's money | The first case; a root and a mandate that are not connected | Not broken |
| Modules of 0.4 pay twice | Deploying them, and upgrading to one. None was a running partner. | Refused |
| Hidden cycles, late commits, early timeouts | Two first cases; pauses and kills across a deadline | Not broken by the steady clock. **That stands still in a failover:** with all three copies down for 2 s, settlements with a timeout of 1 s committed. Promise 10 allows it. |
| A withdrawn key gets in | The first cases | Not broken, but see the expelled member above |
| `apply` hides a difference | The first cases | Not broken, but see above |
| One request runs as two | The first cases | Not broken |
| A reference arrives dead; a liar decides a promise | `core/partings`. No liar was tried. | Not broken |
| A replay sees another value | *Mills*. The Rust SDK's variants were not tried. | Not broken |
| The Rust client misreads a value | The case of floats, and 71-bit amounts. A map as an `Option` was not tried. | Not broken. One rounding is a known issue. |
| One copy answers from an old disk | Eight starts under reads, beside a peer that had seen more | Not broken |

## Promises that are narrower than in 0.5.0

The new page lost nothing in its move from `guarantees.md`. These differ from ef306659.

- A settlement whose hold is lost with its ledger may now commit. A lost `"decided"` one may commit after its timeout.
- Equal IDs at two escrows now collide if they share a paying account.
- A dormant promise's 60 s count from when it is wanted.
- A vat can call what is granted by name, without being given a reference.
- What a lost peer held is kept until all members have retired one that is gone. This kernel's retiring it was enough.
- Against a machine that goes back with its memory, the advice is four copies, and was three.
- Open calls to different methods may pass each other over HTTP, and in the TypeScript and Java libraries. A plain stream keeps its order.
- The first 100 reads of each method at a root with no list of routine methods are stored.

Two statements are wider than the program. "None needs the governors or the directory" is untrue of a first payment by name, which is a known issue.
And a full link gives 429 only from 60 ms after its last reserve; a settlement within that time waits in the escrow.

## Tests and judges that changed

| Change | Verdict |
|---|---|
| The oracle orders calls, and judges expiries, by their commits | As strict |
| It allows a client's call to be shed behind a long, old outbox, and a follower to share a forged name's doubt | Looser, as the contract allows. The first had excused a whole seed, and now excuses one call. |
| The witness's new judges, against the loads that they replace | They let a true repeat be called another payment, a reason change, and too many refusals be kept. Those are fixed. [Still looser](one-rig.md): 50 ms on a timeout, and a dropped try's hold. |
| A scan of one family; a restored escrow's desk (1b037f74) | Stricter than just before |
| A read stores nothing (510e1094) | Looser, with its promise. It does not check that exactly 100 are stored. |
| Lines by method at the door | Sound: an HTTP client learns an order only from an answer. |
| TypeScript's admission; an unconfirmed kernel's refusal; the manual's test in place of the tutorial's | As strict or stricter |
| `stuck.rs` keeps settlements 65 ms apart, and the refused one too | Its assertions are the same, but it now avoids the 60 ms above. |

The redesigned tests of the escrow, the ledger and the SDK still have no second reading.

## Not covered

Many machines, six million entries and 300 peers. Snapshots of memory, clock jumps and lying peers. Full disks and power cuts with several copies. Buckets, and `restore --at`.
Rival appointments. The libraries under TLS: `clients/contract` stopped at its renewal of a certificate, and was not run down. A joint loss with a bank or a hub. TypeScript's migrations.
