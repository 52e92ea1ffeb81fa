# Who may refuse, and who waits

## Four layers said "busy"

The gateway refused at its own `open_requests` and `untaken_bytes`, the node on a full disk, and the door at the kernel's
`open_requests`, all before the key was read. So the repeat of a committed settlement was told `did_not_run`. Its
relatives were a follower's redirect, a starting or fenced kernel, a revoked URL, and both clients when no copy could be
reached under a key that the caller had saved.

Now `clients/admission.rs` refuses, after the key has been found absent, and the door does so only when it is full and has
made the same look-up. The gateway stops reading when it has no room. Everything else says in doubt. A client that made
the key itself knows that there was no earlier try, and turns that back into "did not run".

`KeyReused` still says `did_not_run`. The call with those arguments did not, and "in doubt" would have a client repeat it
for ever.

## The rule

A queue is overloaded if it holds half a second of work and has not shrunk for a second of service. Plain CoDel, with no
test of shrinking, was not built: it would refuse the backlog after every pause or failover, which the drills forbid.
The two earlier tests, of growth and of standing, became this one.

## Places

Past `open_requests` the oldest waiter is evicted, where the newcomer was refused. Rationing places by the peer waited on
was rejected on paper: finding that peer means walking from a promise through suspended calls, which may be cold, and the
oldest waiter is on a peer that is away in any case. Callers with no key cannot ask again, so they have a lane of their own.

With that alone `stranded-callers.toml` passed: bystanders' p99 was 25.8 ms against a limit of 40, nothing of theirs was
refused, and the ledger committed 0.57 s after the heal.

## The wrong guess: that refusing is cheap

`bench waiters` has more callers than places, with timeouts of a day. With 100,000 callers, 20,000 places and the shipped
client, bystanders' p99 was 54 s. Evicted callers came back after 5 ms, their repeats took the thread, new calls were
refused and retried in turn, and the kernel made 100,000 refusals a second beside 1,400 cranks. A repeat and its eviction
cost about 15 µs in all.

All of these are single runs of `bench waiters --callers 40000 --places 10000 --per-s 4000 --bystanders 500 --seconds 8
--calm-s 5`, on a 32-core machine with a load of 50 to 200. Read the p99s as signs, and the rates as counts.

| | Repeats a second, `--eager` | Bystanders' p99 ms, calm and then waiting: shipped client | `--eager` |
|---|---|---|---|
| The client retries as its other calls end, plus 1,000 a second; streams share an allowance period by period | 51,000 | 20, 217 | 17, 968 |
| The trickle is 200 a second, and an eviction weighs five (`alternatives/throttle-by-period.patch`) | 44,000 | 31, 28 | 31, 205 |
| One clock for all streams | 10,200 to 11,100 | 28, 47 | 28, 60 |

Period by period, the streams that were paused did not count, so each that woke found itself alone and took the whole
allowance. Two more runs of the last row are left out, since the machine's load rose to 230 and 670: in one the calm p99
was 1.8 s and eager callers made it 7.8 s, and the other did not end in 80 s.

With 100,000 callers, 20,000 places and 1,000 bystanders a second, once each, the p99 went from 88 ms in the calm to 80
with the shipped client, and from 81 to 68 with eager ones. Every caller was answered within 17 s of the heal. A calm that
slow could hide a cost of some milliseconds.

It did hide one. With the default 500,000 callers and 200,000 places, on an idle 32-core Zen 3, the kernel's process took 1.03
cores while they waited, and bystanders' p99 went from 6.3 ms to 110. The trickle was not 200 a second: each call drew its
pause from how many were waiting *then*, so while their number grew they came back several times too fast. Each came alone,
with system calls and cold rows of its own, and evicted another. Evicted calls now queue in the client, and one leaves every
50 ms or when another call ends. The rate is each client's, so thousands of clients with a few evicted calls each are held
back only by their 5 s pause.

Holding an eviction's answer back would slow an eager client without delaying the other calls on its stream. But a held
answer is memory, and the point is to bear any number. So a client that never backs off slows its own stream.

## Connections

Timeouts alone cannot keep strangers from the places, since they can connect again. So a full port evicts, and strangers
only displace each other. The kernel is asked once for each connection whether its first URL is live. Waiting for a good
answer instead would have left a client a stranger for as long as its first call waited on a peer.

## A kernel that is slow for good

Nine simulator seeds left calls waiting for 63 to 147 s. Each had epochs of 2,000 bytes and checkpoints up to 200 ms apart,
so a kernel ran 40 to 100 cranks a second. Forcing that shape on every seed made a rare failure a common one, which could be
counted: 2 of 150 with one copy, and 3 of 150 with three.

The first diagnosis was that a stall counted as at most 25 ms of service. That was true, and was the least of four causes.

| Cause | How it showed | Now |
|---|---|---|
| A stall counted as 25 ms, so a kernel that was nearly always stalled seemed eight times as fast, and its second of standing delay took eight | Under lasting overload a call waited 20.3 s | A gap counts up to the longest before it, so only the first stall is forgiven. The wait is 2.9 s. |
| A queue that shrank was never refused | After the last restart, 6,000 repeats came as one burst and left at 100 a second | A queue may hold 20 s of work, and a new call may wait 20 s of service |
| Calls were admitted into the queues of parked vats, where they cannot be refused. Each restart spent its five epochs on that while the modules compiled. | With the first two fixes, 7 of 1,500 forced seeds still failed, with up to 4,200 tasks queued | While checkpoints are behind, clients queue 16 calls behind a parked vat. A call that will be refused does not wait for it. |
| A leader that sends a checkpoint to a copy gave its own checkpoints one turn in 65 | One checkpoint in 3 s, for the 26 s of a transfer | Pieces go first for no longer than the last round of maintenance took |

With those four, 1 of 1,400 forced seeds failed and 7 more took over 42 s. Up to 3,700 calls were still queued in vats. A
kernel is not behind just after a checkpoint, and one batch then admits 300 calls; and the door does not wait for a slow vat
at all. So a stall is remembered for 5 s, and a slow vat with a long queue is then refused new calls. Of the same seeds none
fails, and one takes over 42 s. Being two epochs behind is not remembered, since an old store often is, and needs its read-ahead.

A limit on the queue's length alone did not bound the wait. It is taken at the best speed of the last four checks, and
holds afresh at every moment, so the last call can wait several times as long. A limit on the wait alone would keep every
refused caller for 20 s, and would refuse what a single hung disk had kept waiting. So there are both.

Shedding from any vat's queue, as from a slow one's, was rejected on paper. Shedding a stored call writes about as much
as running it, and it would refuse peers' commits at a hub that is catching up.

## A slow vat's pace

A vat sheds the calls that it cannot reach in 30 s, and reckoned that by the time that its cranks were charged. A crank that
runs aside may wait ten times as long for its thread, and slow vats share one lane. The simulator's delay for that thread had
been shortened until seeds passed. With the delay put back, 6 of 3,000 failed: 1,500 calls were charged 3 ms each and took 65.
The queue is now reckoned by the clock too.

The first pace was a moving average that began at the cranks' cost and faded by a sixteenth. The independent check broke it
within half an hour: behind three endless loops, 1,279 of 1,500 trivial calls were shed. The simulator had passed it, since
its oracle lets any vat that has had a long crank shed. The pace is now the quicker of the last two rounds of 8 cranks, so
neither a pause nor a few loops count. The older rule, by the average cost, had the same fault with longer loops (213 of 3,000
shed), and is gone.

That left 1 seed of 6,000. Its kernel was behind with checkpoints, so it could shed only 90 calls a second. It shed for
26 s, and what it kept then took its full 30. The 30 s now run from when the queue was noted, and shedding uses them up too.
