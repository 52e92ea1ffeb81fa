# Shedding at the client

## The problem

After a burst, an escrow that was short of CPU stayed behind for as long as the load lasted. Its door timed only the requests that it had read. The rest waited unread, in a
client's buffer that only 64 MiB bounded, and committed tries took 24 to 31 s (`workloads/starved-escrow.toml`). Each wait caused repeats, which joined the same buffer.

## The rule

One ping at a time follows the requests. While it is 250 ms later than the fastest one, new requests are held. They then go in portions, each with a ping behind it, which
double while the ping is on time and halve when it is late. Each ping adds its delay to the held requests' waits, but no more than 250 ms, and one that has gathered a second is shed.

A shed try is a 429 that the library made. It is repeated like any other, so a program that begins 100,000 calls at once still gets every result.

## Options

Only the last row was built. The others were rejected by argument.

| Option | Why not, or what it gave |
|---|---|
| Fail what has been held for a second by the clock | A pause of 2 s, a frozen leader or a 60 KB request at 30 KB/s would all be refusals. Bursts after a stall are promised none. |
| Write all that is held when the ping returns | At five times saturation, that is 5 s of reading for each second held. |
| Merge held requests by key | The libraries have one try of a call open at a time. The drill repeats after a second, when the first try has been written or shed, and on another stream. So there is nothing to merge. |
| Refuse new calls at random, by the share that the kernel refuses | One full outbox would refuse calls to every other vat. |
| Portions, and only a standing delay counts | In a model of a kernel that reads a fifth of 100,000 requests, under a second of reading is left unread, and 70,000 to 85,000 are shed. A stall of 6 s sheds none, at round trips of 1, 80 and 600 ms. |

## What a caller is told

A held try says nothing of its key. So it leaves a fresh key's call refused, and a saved key's or a look-up in doubt. The Rust library's old overflow put a fresh key in doubt for good.

The port's refusal has not read the key, and looks on the wire like an eviction. Evicted calls had a queue of their own, of 20 repeats a second. That would now be the usual rate, so there is one queue, of 200.
The cost is that a client with more than 200,000 open calls causes up to ten times as many evictions.

## Python

A thread has one request open, so no queue stands and nothing is shed before its time limit. One try is timed in place of the ping, and other threads wait while it is late.
The first version let them all go when that try's call gave up, into a kernel that was still silent. Now one of them pings in its place.

## Not done

A burst is written whole until the first ping is late, which takes 350 to 550 ms.

It has not been shown to cure `starved-escrow`. Both runs were on a machine with four or more waiting threads for each core, kept every invariant, and were void, since the generator ran late.
In their last 10 s they refused 91% before the port could refuse, and 68% after. The control with no burst also failed there, for 0.7.0 too, so the escrow was short of CPU throughout.
