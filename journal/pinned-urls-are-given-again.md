# A pinned URL is given again after a restore

**Problem.** A teller, desk or reader that was made after the backup [died in a restore](bugs/pinned-url-dies-in-a-restore.md), though it was pinned, and its customer needed a new one.
It must come back only if neither the kernel's lists nor the party's log has taken it back.

**Chosen.** A vat stores a *deed* with such an object, as a map entry. At a pin the kernel seals the token, the deed and the URL's sources under the store's secret, and lists that in `urls.revoked`.
A restored store gives each such URL that it has never had a row with no target, and calls `revive(deed)` at an object that the vat has granted. The vat answers with the object, or null if it was revoked, or fails if it cannot know.

| Question | Chosen | Not chosen |
|---|---|---|
| How the kernel gets the deed | It reads a row. A pin runs no crank, waits for no directory, and needs no new ABI. | [A call at each pin](alternatives/pins-given-again.md), which logs the terms at the directory. A pin would fail while that is away. |
| What the list has of the token | The token, sealed with XChaCha20-Poly1305. The URL has a row from the first boot, so `url list`, both kinds of `url revoke` and a withdrawal work unchanged. | Its hash. Each of those would need a second table, which a copy that runs 0.7 could not replay. The cost of the choice: whoever has both the list and an older backup has the newer pinned tokens too. |
| What the row is meanwhile | No target and no lease. Release 0.7 reads that as revoked. | The promise of the answer. As an argument it would reach an escrow as a promise, and 0.7 would never replace it. |
| Who waits for the answer | A call under the empty idempotency key, so it outlasts restarts and failovers as any keyed call does | A table of open revivals |

**Three ways in which a revoked URL would have come back, in drafts:**

1. A list is lost, the operator keeps the URLs and takes a backup. A restore of that finds its lists whole, and an old copy of the lost list still has the deed. So the store keeps the boots that lacked a list, each deed has those of its time, and a deed from before such a boot is never used.
   A boot that only could not reach a copy is struck out once that copy has been read.
2. The store revokes a URL while the list's disk is full, and forgets the row a day later. A later backup then lacks the URL, and the list has only its pin. So the store keeps one small row for each URL whose deed it has listed or seen, and no list overrules it.
3. The vat cannot answer, the holder revokes the URL and is told that there is none, and a later try succeeds. So the row stays, and that revocation counts.

**Not given again:** roots, imports, objects with no deed, a URL that was pinned while it was still a promise, and anything after a start with no backup, whose store has another secret. `url lost` names those.

## The vats' half

Each teller, desk and reader gets a random ID in its deed, and the log's `Revoked` names that. One of 0.7 has no deed, and its fingerprint serves as its ID, so no object or log needed a migration.

| Question | Chosen | Not chosen |
|---|---|---|
| The backup has the object too | Make a second one. Every use checks the ID, so a revocation of either ends both. | An index from ID to object. It would keep every gift alive, and a bank makes a reader each time that it waits for news. |
| A recovery has skipped the log | A deed names an *era*, a random number that the log has. `open_without '"directory"'` ends every era. | A mark at the skip. A store of 0.7 skips without leaving one, and would revive a revoked teller once upgraded. A flag in the store: the next restore is vouched for, by a log that now lacks the revocation. |
| A store of 0.7 meets an era in the log | It cannot read that, and recovers once its vat is upgraded. | An act that it passes over. It would then have no era, and every such URL would be lost. |
| A desk's payee | Its ID is logged, so `pay_by_name false` revokes it even if its object is lost. | A count of stops in the deed. Late acts are replayed twice, so counts differ between histories. |

**Found on the way.** The test of a skipped log failed because the directory had shut the escrow out. Its request for an epoch, sent before `open_without`, was overtaken by its log, and then raised the epoch past the escrow's. Such a request is now refused.

**Mandates.** The log already has each one's terms, and its *generation*, which counts its revocations. So the deed has only the name and generation, and is honoured if the log has that generation in force.
Terms in the deed would undo a later narrowing. The grant keeps its one object, so none is made twice.

**What a party gives before it is sure.** At first such a mandate had no deed, and such a teller had one of the era that `open_without` was about to end. Refusing the call until the party is sure would have been simplest,
but the operator is told to repeat lost changes at just that time. So those gifts get an era of their own, which is logged once the party is sure: after the end of the others, and after all that was revoked meanwhile.
A restore drops an era that has yet to begin, since it may have begun in the lost history. A revocation that comes back from the log can break a late mandate and leave its generation, so that also revokes its ID.

**An arbiter's parties.** An arbiter has no log, and a repeated `open` of an adopted deal used to displace its parties, so a deed would have revived a displaced one. Now a party belongs to one settlement for good, and a repeat gives more parties.
The only way to be displaced is that the escrow drops the settlement, so the escrow is the log. That needed one more rule: an interrupted opening that is repeated with other amounts gets a new settlement ID. Otherwise the party of a refused try,
whose refusal a restore had lost, could have released other legs. The tries of a deal that a version before 0.6 first opened share one ID, so their deeds also have the escrow's time of submission.

**What 0.7 gave out.** No vat has an index of its gifts, but the kernel has one of its pins. So when a vat first can revive, the kernel reads its URLs once and calls `draw_deed` with each pinned object, and it does so at any later pin of an object with no deed.
The deed keeps the fingerprint as its ID, by which a backup's twin is revoked. It has a random second one, since 0.7 may use a fingerprint again and then logs that it is not revoked.
Sending the object's stored bytes as its deed would have needed no call, but has no era. Until that upgrade, the kernel lists [a sketch](sketches.md).

**Three that still died,** in runs with the real 0.7 program:

| Case | Cause | Fix |
|---|---|---|
| The vats were upgraded before the last copy | Drawing waits for that copy, and only a boot, a deployment or a recorded call looked again | The kernel looks in every turn until it has drawn |
| It was pinned then, and the backup is of 0.7 | Its deed lacked the shared doubt below, and was never listed again | Its row says so, and the drawing lists it again |
| A bank or a hub gave a reader before its party was sure | The deed named an era that was about to end, or none | It gets no deed then, so the pin draws one once the party is sure |

## A backup from before the upgrade

The boots of 0.7 name no list, so restoring one of their backups always suspends URLs. At first that also kept back every later pin, though all lists since the pin were whole.
A boot that ended before a pin cannot have revoked it. Giving each deed its earlier boots would say so exactly, but grows with every restart. So a restore that lacks only lists of 0.7 has one
shared doubt, and a deed carries that if no copy could run 0.7 any more at its pin.

The first version took every boot of 0.7 to be earlier than such a pin. But an operator can go back to 0.7 with its backup, and withdraw there the URL that a teller was made with.
If that line was lost, as on a full disk, the next restore gave the teller again.

The second counted a boot as early only if it was listed before every deed. That order is of one copy's file, which misleads if that copy had missed the deeds. It did not look at the boots in the backup's own history,
so a backup from after the next upgrade gave the teller again. And after one return to 0.7, no backup of 0.7 gave any URL again.

Now a deed's line names its boot, and each boot's line names the one before. A boot that knows of boots of 0.7 that its forerunners did not, as the first after an upgrade does, lists those once.
A deed is offered only if its boot knew of every boot of 0.7 that is known now. So a return to 0.7 ends what was pinned before it, and nothing later.
If that release runs, revokes and is lost without writing one line, not even of its boot, no machine can know of it. That is N16.
