# Six million calls behind a cut

## What is measured, and how

Each call in `bench backlog` is awaited by a suspended call of its own, and the receiver refuses any that is out of
order. One join over a thousand calls would have been far cheaper, and would not have been the problem.

- *Bytes needed* is measured, not computed: a thirtieth of the backlog first drains with no cut, behind a refusing
  proxy so that nothing is left in a socket. That gives 186 bytes a call, both ways, with TLS.
- The ten cuts are resets, which lose what is in flight, and `settle_s` includes them.
- A cut link still carries about 110 KB of TLS hellos from redialling, and no entries.

## The design held for one peer

Continuations, promises and outbox chunks are all rows, so the first run of the full size already had 234 MiB, 303
bytes an entry and a restart of 0.06 s. No other layout was built. Two figures missed.

| Change | Before | After |
|---|---|---|
| Largest window 8 MiB to 4. The receiver is the bottleneck, so the window is always full and each reset loses all of it. | `wire_ratio` 1.109 | 1.068 |
| Batches grow for up to 1 ms while there is work, with other changes of the same half hour | `settle_s` 75.9 | 63.9 |

Both `settle_s` are on an idle Zen 3 machine, where that is still a miss of the 60 s. On 8-core machines it is 31 to
36 s. The sender's thread is saturated and its profile is flat: of the process's CPU, the vat's code takes 18%, the
checkpoint thread 10%, the sync thread 9%, socket writes 8%, and no function over 4%. The bystanders and the 5,000 new
calls a second share that thread. Each resolution rereads a promise and a continuation from the store, one at a time,
although they come in key order; reading ahead is the next thing to try.

Ten resets cost 50 to 85 MB, whatever the size, so `wire_ratio` misses on any backlog much under 6 million.

## It did not hold for 300 peers

8 million calls over 300 peers had not settled after about 180 s. With 2 million it took 41.5 s, and bystanders waited
31 s. The profile was flat, but `status` once a second showed the cause: the vat's queue sat at 8,192 for half a minute.

1. A peer paid for running one of the vat's tasks for each that it added. So a queue, once there, never shrank, and
   every task in it was written to the log and read back. The vat's own turn could have cleared it, but had one share
   in 301, except above 8,192, where it changed class. Now a peer pays for two.
2. Classes by backlog put the bystanders' two peers among the 300 after one hiccup. There they got less than they
   needed, and never left. What tells them apart is not how long their backlog is, but that it did not build up before
   they connected. Peers that are catching up now have their own class.

Together, on the same busy machine: 15.1 s, and bystanders' p99 0.54 s. The full 8 million over 300 peers then took
63.6 s on 8 cores shared with the 300, and 106 s on a busy machine, at 314 to 325 MiB and with bystanders' p99 of 1.6 to
4.2 s. All three were misses. Narrower windows, [longer runs](scheduling.md) for each backlog, another
[allocator](memory.md) and the changes below brought the first two within their limits.

## Slack for the promise

Cranks then became about a third cheaper ([tables](kernel-tables.md), [crank cost](crank-cost.md)), and the drain did not
get faster at all: 33.8 s on 8 cores, against 31 to 36. We guessed that the narrower windows were starving the sender.
They were not. Sampled every 100 ms, its thread was 99% busy, and the receiver had finished in a third of the time. A
quarter of that thread was now the cost of *batches*: they had been cut to 0.4 ms for the bystanders' sake, and each one
wakes two threads and writes to sockets.

That is a real trade-off, so both were run at the same time, with 2 million calls:

| Batches during a drain | `settle_s` | Bystanders' p99, ms (calm: 5 to 7.6) |
|---|---|---|
| Short | 9.3, 9.0 | 9.1, 8.1 |
| 2 ms | 7.7, 7.8 | 12.0, 13.0 |

Neither is right for every machine. So the kernel measures its drain each second, and changes to long batches, and a larger
share for the backlog, only while it would otherwise take over 45 s. The 60 s are a promise, and promptness is a target.

**Telling that a drain is late took four tries.** A sample counts only the links that are up, and with 300 peers and ten
resets the samples read 6.0, 2.6, 5.3, 3.2, 4.6 million. We did not look at them until the third try. The figures are for 8
million calls over 300 peers, with each commit run in turn with the one before it on an idle Zen 3.

| Late if | `settle_s` | What was wrong |
|---|---|---|
| The last second was slow | 55, 56, 62 | Every reset hurried a quick machine for a second: bystanders' p99 10 ms on a Zen 5, against 2.3 calm |
| Two seconds in a row were | 69, 51, 72; then 58, 55, 63 | It met the bystanders' limit on the Zen 5, where it was tried first. But samples that alternate never agree, so a late drain could stay unhurried. |
| The rate since the start is, between the highest of each three samples | 55, 63, 49 | It hides a slow end. This was found by reading. |
| The same over the last 8 s | 75, 101, 66, on an overloaded host | A stall of 2.5 s, or every link down for as long, started the 45 s afresh |
| **Each peer's backlog keeps its own start and size through a reset** | 59, 57, on the same host when quieter, with cheaper cranks | |

The first four filtered bad samples, where the last does not take them: a link that is down counts as what it last had, for
up to 10 s. None of the gains between rows can be told from the machines' spread, so they rest on unit tests. Hurrying buys at most a
fifth, and on the Zen 5 it bought nothing (25.3 s against 25.5).

**The slowest machine still has little slack.** Run at the same time on a Zen 5 in a slow spell, `495d660` and `4f593e6` took 58.8 and
57.3 s, so most of the table's last gain is the host's. With 300 peers, the sender's thread divides as follows at `495d660`.

| Share | Work | Since then |
|---|---|---|
| 32% | The resumed crank | [A fifth less](crank-cost.md) |
| 14% | Reading and decoding a promise and a continuation | The store's part a tenth less |
| 10% | Reading the outbox, framing and trimming it | |
| 28% | What each batch and turn costs: wake-ups, sockets, the gateway | [1.4 points less](footprints.md#a-stack-frame-of-470-kb) |
| 16% | Settling, bystanders' cranks and the rest | |

Reading ahead on another thread was rejected on paper: it could take away only the decoding, and the rows would then be in the wrong
core's cache. Parallel cranks would not help either, since every continuation here updates one object. Keeping a lone
promise inside its continuation's row would save one read, about 6%, for a new stored format; it was not built.

**Reading the backlog.** Each seal read up to two full batches from the outboxes, 0.3 to 0.9 ms that a bystander's record
waited behind. A seal that a short queue waits for now reads a quarter of one. With 4 million calls, one run each, the
bystanders' p99 was 8.3 ms before, 6.7 at a quarter and 9.9 at an eighth, and `settle_s` 13.8, 13.8 and 14.5. Those runs still
had the false hurrying, so they say little; both changes together took the full size from 10 ms to 4.7.

## Long messages

With messages of 1 MB the drain had gone from 44 s to 70, and there the sender's time went on the benchmark's *new* calls.
A vat that adds to a crowded outbox rests, but "crowded" counted only entries, and 4,294 is few. It now counts bytes too.

The fill still gave bystanders a p99 of 50 ms, and took 255 to 280 MiB. We expected slow syncs. The trace showed the
kernel *asleep* for 48 ms at a time: one vat wrote 580 MB a second, checkpoints fell five epochs behind, and everyone
stalled. Rests applied only while the link was up.

| A vat that sends long messages rests | Fill, s | Bystanders' p99 in it | Peak MiB | A call behind 4 GB of its sends |
|---|---|---|---|---|
| Only for a crowded outbox whose link is up | 7 | 49, 53 | 255, 280 | 10 s |
| Also behind a cut, or while checkpoints are behind | 67 | 3.9 | 178 | **65 s** |
| The same, unless its queue would wait over 2 s | 67 | 3.8 | 250 | 9 s |
| **The same, and then a quarter as long while checkpoints are behind** | 67 | 4.0 | 197 | 10 s |

The second row bought promptness with the 60 s promise, and only [the independent check](independent-check.md) saw it. It
then found the same fault in the older rests, beside a slow link, so the 2 s now bound every rest for an outbox. The rest
for flooding another vat's queue has no such bound, but is at most twice what that vat takes to run the calls.

Resting any vat that *stores* many bytes was not built. A resting vat's callers overflow its queue and are refused, where a
stall only delays them. Bystanders still wait 15 ms while new 1 MB calls saturate the disk. Holding every vat to a fixed
rate might cure that, but would delay an escrow's other settlements whenever it passed on a few large memos.

## An unexplained failure

The first 20-minute run met a really full disk for over three minutes, near its end. A call made then had no answer
about 100 s after space came back, and the benchmark gave up. Its logs were not kept. A drill that fills the disk
until the reserve is gone recovers at once, and the disk was still overloaded at the time, so this may be nothing; but
it was not reproduced with a large outbox. A second 20-minute run, with no full disk, was right throughout.

## The shipped vats, with random IDs

Every figure above is an echo vat's. `bench backlog` now fills the outbox with the shipped escrow and ledger. Clients
submit each swap under its key and hang up once it is saved, since a kernel keeps only 200,000 requests open. A vat that
submitted them would have been simpler, but would have had no keys, and a suspended call of its own for each.

`5359b7c`, one run each, on 32 cores that were busy with other work (load average 40 to 200), so these are upper bounds.

| `--load` | Entries | Fill, s | `settle_s` | Peak MiB | Bystanders' p99, ms: calm, fill, drain |
|---|---|---|---|---|---|
| `refunds` | 6,000,000 | 396 | 213 | 332 | 26, 13,233, 1,856 |
| `payments` | 6,000,000 | 39 | 52 | 154 | 667 (disturbed), 73, 147 |
| `commits` | 1,176,320 | 21 | 57; reserves answered in 27 | 227 | 15, 141, 248 |

The refunds ran at about 14,000 a second, and the payments, which have no escrow, at 58,000. So the escrow's side, with its
records under random keys, costs more than the ledger's and the link's together. During the refunds' fill the kernel's
thread was full, and bystanders waited for seconds. An earlier run of the refunds on a quieter machine took 88 s.

Settlements with a timeout have since stopped piling up. Of 3 million that were offered behind a cut, with timeouts of 10 s,
173,000 were taken and the rest refused; their 347,000 entries settled in 10.9 s on a busy machine. With timeouts of a day,
600,000 reserves were answered in 16 s there, and the last settlement ended after 37. [Entry cost](entry-cost.md) has the rest.

`settle_s` for `payments` used to wait also for the new calls, which queue behind the drops that the backlog's answers leave.
Its tally is exact, as the echo's is, so it no longer does. The old figure is `caught_up_s`: 70.3 s where `settle_s` is 64.8.
