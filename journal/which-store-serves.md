# Which store may serve

## The problem

Release 0.5 had a guard for each way in which a store can be the wrong one, and three gaps between them.

| Store | 0.5 |
|---|---|
| Rolled back in place | [Served until it happened to meet a witness](bugs/old-disk-answered-before-it-asked.md) |
| A backup beside its running original | Both were fenced if the original called a member during the binding, and in one try of three if the backup's syncs took 700 ms |
| Moved on purpose | Taken for a backup: it waited for every member, and its ledger closed |

## The rule

A hello is free, and a mark is for ever. So **a store gives no mark until it has heard every hello that it is going to wait for.** Links open meanwhile,
and the engine withholds their batches and acknowledgements in one place. The kinds of start differ only in whom they wait for.

| Store | Waits for |
|---|---|
| The original, or the heir of a planned move | Members that answer within a second |
| Any other copy | Every member, all reserved at once |
| One of three, or a new incarnation | No member |

## A backup beside its original

Only the last two were built.

| Option | Verdict |
|---|---|
| One member as the arbiter | The original talks to the others without asking it, so each store is still fenced by someone. |
| Stored, tentative marks, which the original overrides once it has shown that the backup can never be confirmed | Exact, but a backup that dies half-way, beside a member that is away, shuts a sound original out for as long as that lasts. |
| Reservations that never end | The same, after any kill of the backup in that moment. |
| Reservations that last as long as their connection, and 30 s more | Built first. A fault as the marks left, and then a member's restart or a cut of 30 s, still fenced both. |
| **Stored reservations that never end by themselves, and an arbiter that is bound first** | Chosen. The binding is unchanged, so a mistake here cannot let two stores run. |

The first and third options each cure the other's fault. Reservations make the original ask the arbiter, and the arbiter ends the reservations of a backup that has died.
This is a two-phase commit whose last member decides, so it must sometimes block: while the backup and the arbiter are both away, the original cannot link with the members that were reserved.
lab/sim/tests/scenarios/twins.rs tries each millisecond of the confirmation with a call, a reset, a cut, a restart and a kill.

Wrong guesses:

- That no new frame was needed, since a member can tell a copy by its probes. A restart that musters probes too. And a member that has dialled the copy may yet refuse its
  answer, so a link that is up at the copy proves nothing until `Reserved` comes.
- That a copy which runs out of time could go back to probing. A fenced member answers probes and opens no link, so the copy would reserve the others again
  and again, and its status named every member. It now waits for the holdouts alone.

## A planned move

"One target may claim it, once" needs someone to say no to the second. Members cannot, since the move must not wait for them. A note in the store cannot, since it is copied
with the store. That leaves the source, so the target speaks first.

The store already knows whether its files are the original ones. A move hands that one bit over: the source clears its own before the target sets its own. So the
kernel has no code for moves, and every stray copy, the source included, is a backup under the rule above.

A ticket made first, with the source then writing a backup for it, has as many steps. It would allow only backups as the carrier, and those move about 40 MB a second.
