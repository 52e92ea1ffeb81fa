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
slow could hide a cost of some milliseconds, and the default size of 500,000 callers has not been run.

Holding an eviction's answer back would slow an eager client without delaying the other calls on its stream. But a held
answer is memory, and the point is to bear any number. So a client that never backs off slows its own stream.

## Connections

Timeouts alone cannot keep strangers from the places, since they can connect again. So a full port evicts, and strangers
only displace each other. The kernel is asked once for each connection whether its first URL is live. Waiting for a good
answer instead would have left a client a stranger for as long as its first call waited on a peer.
