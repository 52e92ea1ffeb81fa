# Links: windows, heartbeats and dialling

The link has four demands that pull against each other. A hub with 300 flooding peers must stay within 512 MiB. One
peer must drain 135,000 entries a second, and ideally 300,000, over a 40 ms round trip. A silent cut must be found and
healed within 3 s, and a lost leader within 2 s. An idle kernel must stay under 0.1% of a core.

## The credit window

No fixed window meets the first two. These figures are from the link's own tests (`crates/link/tests`), in virtual
time, with 180-byte entries, so they show what the window allows and nothing about CPU.

| Window | Entries a second over 40 ms | Held by a hub that takes nothing from 300 floods |
|---|---|---|
| fixed, 64 KiB | 9,100 | 18 MiB |
| fixed, 1 MiB | 120,900 | 299 MiB |
| fixed, 8 MiB | 916,000 | 2,399 MiB |
| 64 KiB each, plus up to 8 MiB from a pool of 24 | 917,500 | 43 MiB |
| **64 KiB each, plus up to 4 MiB from a pool of 16** | 498,000 | 34 MiB |

The fixed rows are the shipped code with `base_window_bytes = max_window_bytes`; their hub figure is one link's, times 300.

The larger pool came first, on the guess that a window can only be too small. But the receiver is the bottleneck of a
drain, so the window is always full, and a reset loses all of it: `bench backlog` with its ten resets had a `wire_ratio`
of 1.11, against a limit of 1.1.

That was not enough. Ten resets of a full 4 MiB cost the same whatever the backlog, so `wire_ratio` was 1.42 with 600,000
calls. The window now follows need: it doubles when the kernel runs dry while the sender has more, and gives up half of
any queue that stands. With 300 peers the loss was the base windows themselves, 64 KiB of 30-byte resolutions from each
peer at each reset. So a hub's base windows narrow, and a sender splits a stored chunk to fit.

| `wire_ratio` | 600,000 calls | 2 million, 300 peers | 8 million, 300 peers |
|---|---|---|---|
| Widest window that the pool allows | 1.42 | | 1.23 |
| Window by need | 1.04 | 1.39 | 1.096 |
| And narrow base windows | | 1.16, of which 0.06 is redialling during the cut | |

Going on taking a closed connection's entries would waste nothing. It was not built: the next handshake must say where
the stream stands, so it would have to wait seconds for them, or the protocol would have to change.

Three details came from asking how the pool could be beaten.

- Credit cannot be taken back, so peers that were each busy once would each keep MiBs and could later flood together.
  An idle sender therefore forfeits its surplus, and lent credit counts against the pool until then.
- An entry may be 4 MiB, far more than a 300th of the pool. Letting a sender overshoot by one entry is simplest, but
  allows 1.2 GiB. The sender instead asks (`Need`) and waits its turn for a second allowance. It costs one round trip
  for the first large message on a quiet link. The sending side does still overshoot by one entry for each peer,
  because the kernel's outbox does not say how long the next entry is before it is read.
- Relying on TCP's own window, by not reading the socket, was rejected without being built: acknowledgements and
  heartbeats would queue behind the entries that are not being read.

Credit passes the output gate like everything else. That was for the rule's sake, and it also means that a kernel
whose disk has stalled stops inviting more.

## Heartbeats

Finding a cut in under a second needs a ping every quarter of a second or so. Measured on real processes, with a hub
that holds a table with each of 300 connected peers and does nothing (`alternatives/links/idle_hub.rs`; the machine
was busy with other work):

| Policy | Hub's CPU | A leaf's CPU |
|---|---|---|
| ping every quiet link after 250 ms | 6.6% | 0.11% |
| **ping quickly only while an answer is owed; otherwise once a minute** | 0.011% | 0.0005% |

So a link watches only while it has entries unacknowledged. The side that merely awaits a resolution pings every 5 s:
when the resolution exists, its sender has something unacknowledged and does the watching. A dead idle link is found
by the first entry sent on it, which costs that entry up to 0.9 s if nothing resets the connection.

One-way cuts looked as if they needed echoed sequence numbers, since a sender may go on hearing its peer's traffic.
They do not, if answers are never answered: a peer that keeps talking is itself owed answers, hears none, and closes.
The test tries all nine combinations of who sends and which direction is cut; each is found within 1 s. Counting any
byte as life, rather than a pong, also keeps a slow link with a long frame in flight from being taken for dead.

Silence is counted in ticks. With a clock, a kernel that woke from a pause would close every link before reading the
bytes that were waiting on them.

On `faults.toml` (seed 2, on a machine with a load average of 80), `recovery_s` was 1.25 and `max_wire_ratio` 1.00.

## Dialling

A dial into a silent cut neither fails nor succeeds. A short timeout would make a long path unreachable, and a long one
would delay the heal. So the engine asks for a new attempt every 200 to 400 ms whatever became of the last, and the node
keeps two: the oldest, for up to 4 s, and the newest. Keeping them all would give a hub ten handshakes from each peer
at the moment of a heal.

"The lower ID's dial wins" is not enough for crossed dials. The loser's greeting can arrive after the winner is live,
and then looks just like a peer that has lost its connection and dialled again, which must replace the old one at once
for failover to be quick. Each greeting therefore carries a counter, and one older than the live connection's is
refused. The engine's tests deliver crossed dials in 256 orders and get one handshake on each side every time.

A quiet link that holds a table stays open. Closing it and "dialling slowly" would cost a TLS handshake and a
comparison of digests each time, where a ping costs one packet.

## Handshakes and compiling

TLS handshakes run on a second thread, on a socket that is already registered with the kernel's thread, so 300 at once
delay no crank and the finished connection needs no hand-over.

Compiling the 238 KB escrow module took 0.42 s of CPU; loading it from the cache, 0.03 s. Followers run no vats, so on
separate machines a new leader would have compiled each module on its first call, with every link waiting. The tests
missed it because a local network shares one cache. The leader now sends each module that it loads to the other copies.
