# A review of governors, operators and four copies

The promises of the membership, operators, audit and copies pages were tried on real processes, on one overloaded machine.

## What broke, and was fixed

Each was seen on processes at 8a1fdfcc. All but the last row were tried again after their fix.

| Steps | Result |
|---|---|
| A peer with a mandate is removed, and a newcomer is admitted under its name | The newcomer debited 800. |
| Of four copies, two withdraw an admin while the other two are stopped; then only those two run | The admin added another, who created money. |
| A key is withdrawn everywhere between a founding's draft and its joining | A newcomer took the key, and its member could not withdraw it. |
| `key rotate`, a backup, and the loss of the machine | The `key.pem` that had been kept did not open the backup. |
| `disconnect("south")`, then `payee("south/ledger")` at a desk | South was paid. |
| A suspension is submitted apart from the replacement of its signers | It ended, with no alarm. |
| A member switches its key after a new card is proposed | The old card was taken. |
| `proof get` | 405 by URL, and no such method by name |
| A field is added to a line of an export | It verified. |
| `verify --card roster.toml` under governors | It passed a withdrawn key. The fix refuses that file's name only. |

The backup's fix has a price: a stolen key opens later backups until `backup.keys` is moved away.

## What held

- Too few, foreign and stale signatures; a replayed admission; a restore with old `roster.*`; limits and `refuse`; a failover after an expulsion that one copy missed.
- 29 commands in each of four roles. A withdrawal that one of three copies missed. No root's token was in a log or an encrypted backup.
- Backups of 0.5.0. Five backups around a rotation at three copies, each restored at each copy.
- 800,000 accounts had the same hash after a backup, an archive and a refill.
- A network file with four machines, four copies to three and back, and `up --copies 4`.
- `operator/upgrade-load` with `1 313` and `2 313 chaos restore-b`: 5,039 and 5,184 settlements added up.

## Four copies under a recorded load

`record/load`, with two kernels of four copies, at 8a1fdfcc. No run passed whole.

| Settlements a second | Faults | Operations | Broken |
|---|---|---|---|
| 30 | 91, of all kinds | 23,808 | Garbage |
| 30 | 48, of the kinds for four copies | 17,110 | Garbage |
| 150 | 42, of those kinds | 86,220 | Waits, calls left open, garbage, and `under_way` |
| 150 | 87, of all kinds | 135,167 | Those, and conservation, delivery and "nothing is erased" |

The runs at 150 came first, and also had the default side load. Their client lagged by up to 11 s, and their final state was read with calls still running, so they decide nothing.
The last one's stores were started again, and once drained held exactly the opening 400,000. Its other claims were not judged again. Why it drained so slowly, with 1.1 million `Busy`, is not known.

The garbage is one import and one export, and shows with one copy and no fault. The first guess, that the load's first settlement missed the tight mandates, was wrong.
`object why` shows a ledger's watch on the other kernel's escrow, taken after the rows were counted. The judge is unchanged; its set-up should cause that watch.

Under overload, a few settlements that debit one account through two mandates were told `under_way` about a hold with their own ID. The judge does not allow that error. It was not reproduced alone.

## Not tried

Full disks, power cuts and snapshots of memory with four copies; rival appointments; proofs of legs in doubt.
