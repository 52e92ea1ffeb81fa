# The client interface

A whole swap has about 100 µs of CPU, over three kernels, and the gateway shares a thread with the kernel. So the
question was how little a call could cost while the interface stayed JSON that curl can speak.

Figures are from one shared 32-core machine. The first two sections were measured while it was nearly idle, and the
rest while it was busy, so read those as ratios. The programs are `crates/gateway/examples/cost.rs` and the two in
`alternatives/client-formats`. Their call is a two-leg settlement with 709 bytes of JSON arguments.

## What a request is on the wire

One request, from its bytes to the kernel's arguments; the median of nine runs of 20,000:

| Option | Bytes | µs | Verdict |
|---|---|---|---|
| JSON through `serde_json::Value` and `ciborium::Value` | 837 | 3.0 to 3.8 | **Wrong**: 2^128 - 1 came out as the float 3.402823669209385e38 |
| JSON in one pass, by our own reader | 837 | 1.7 | Chosen |
| A binary frame whose client has made the CBOR, unchecked | 539 | 0.07 | Rejected |

The trees are the least code, and lose digits. `serde_json`'s `arbitrary_precision` would keep them, but Cargo features
are shared, so it would change how every program that links our client parses numbers; it was not measured. That is the
reason for a reader of our own. The tests hold it to `serde_json` on 100,000 damaged texts, and to `ciborium` on what it
writes.

Binary frames are 24 times cheaper to decode, which sounds decisive and is 1.6 µs, under 2% of a swap. They would need
a second encoder in every client, a CBOR check in the gateway, and a second set of limits and errors. With JSON lines the
stream and HTTP share all of that, and a stream can be written from any language. In a profile of a real escrow kernel at
8,000 swaps a second, the gateway's own code and its JSON were 3.2% of the samples. If a swap ever nears 30 µs, the
protocol's name has room for a `vatkeep-stream/2`.

A wrong guess: that scanning strings a byte at a time was much of the 1.7 µs. Scanning with `memchr` took 1 MiB of bytes
from 2.4 to 1.8 ms, and the small request from 1.72 to 1.68 µs. It stayed for the first.

## HTTP or a stream

The gateway thread's CPU for each call, system calls included, in front of a backend that answers at once:

| Form | µs |
|---|---|
| Stream, one call at a time | 31 |
| HTTP/1.1, 64 connections | 8.7 |
| Stream, 16 at a time | 4.5 |
| Stream, 1,024 at a time | 3.3 |
| Stream, refused by the gateway | 1.5 |
| Stream, 10,000 references | 1,020 |

The first row is the surprise: sleeping, waking and two system calls cost ten times the parsing. So the format matters
much less than the batching. One read becomes one batch for the kernel, all the replies of one sync become one write, and
the gateway has no thread of its own to wake.

HTTP is close enough that the Python client uses it alone. The stream's real gains are order, and many open calls on one
socket. HTTP/2 gives the second and not the first, and was not built.

## Keys that sort by time

Outcomes are stored under their URL and key for a day, so they are most of what a settlement leaves on disk. With 300,000
settlements in 50 s:

| Keys | Bytes written by checkpoints | Store |
|---|---|---|
| Version 7 UUIDs | 124 MB | 135 MB |
| 128 random bits | 548 MB | 197 MB |

Both clients therefore make keys that begin with the time. That no longer matters to the store: see [keys](keys.md).

## Overload

Open-loop settlements for 8 s on the example network, each tried once, on the first kernel that ran end to end:

| Offered a second | Settled a second | Their median wait | A refusal's median wait |
|---|---|---|---|
| 10,000 | 9,993 | 5 ms | |
| 20,000 | 8,518 | 2.2 s | 3.6 ms |
| 40,000 | 7,752 | 2.0 s | 3.0 ms |
| 80,000 | 7,639 | 3.1 s | 3.2 ms |

Refusing is cheap: going from 2,000 to 62,000 refusals a second cost a tenth of the throughput. But it was not early. The
kernel admitted about 75,000 calls, since first cranks kept their share while the continuations piled up behind them. A
low limit on open requests in the gateway would hide that, and would be wrong: a three-day hold is an open request too.
Only the kernel can tell waiting from queueing, so the gateway bounds memory and leaves admission to it;
[scheduling](scheduling.md) has how.

Memory, on a kernel that began at 99 MiB: 1,000 unfinished uploads of 4 MB added 54 MiB, and 5,000 results of 1 MiB that no
one read added 327 MiB at the peak. A small call took 3 ms in both cases. Eight slow uploads can keep other large requests
waiting for 30 s; small ones never wait for them.

## Saying only what is known

Each of these is a way to tell a client something false about money. The first four were met while designing or
rereading the code, and have tests in `crates/gateway/tests`.

- **"Pending" from a timer.** When `wait` runs out, the obvious answer is 202. But the call may not be synced yet, and a
  client takes 202 to mean saved. The gateway instead sends the kernel a look-up, which passes the output gate.
- **"Did not run" from a look-up.** A refused request did not run, but when that request is a look-up, a reader takes the
  words to be about the payment. An unknown key may have expired, or its call may be on its way. Failed look-ups say in
  doubt.
- **"Did not run" from the last try.** If try one was cut off and try two was refused, the call may have run. Both
  clients remember doubt across tries, and only the call's own outcome clears it.
- **A final rejection that is not final.** Backpressure leaves a key unrecorded, but a promise rejected by it stays
  rejected. The first version gave 422 to both kinds of look-up.
- **A fence.** The kernel first refused calls that it had already admitted with the same refusal as new ones, and put the
  doubt only in the message. They now have a refusal of their own.

Rejections are 422 and never 5xx, because proxies and HTTP libraries repeat 5xx by themselves.

## A leader that goes silent

A paused leader closes no socket. A timeout on each call cannot tell that from a long hold, and resending to a kernel that
is only slow slows it more. At first the Rust client asked the other copies once a ping went unanswered, which took 200 ms
and never noticed a leader that was deaf to its copies but answered pings. The Python client moved after 3 s of silence.

Both now leave a request at every copy, which holds it until it serves in a later term. For Rust that request is the
stream's own upgrade, so the answer is the new connection. The term is needed because a deposed leader may still claim to
serve: without it, the standby left at the old leader would be answered at once, and the client would go back. A push on an
open stream would do as well for Rust, but Python speaks only HTTP, and a held request serves both.

## The dashboard

It reads admin sockets and not `/metrics`, since the oldest promises name vats and methods, and the client port answers
anyone. The price is that it sees one machine. Asking every kernel for its links would be 360,000 rows a round at 600
kernels, so it asks only when a link is cut or a name is unknown, and sends the page only the worst rows. Watching 600 real
kernels took 5% of a core and 23 MiB, and each refresh was 57 KB.
