# Sites that half fail

## The problem

With copies 4, 30 and 30 ms apart, 0.5.0 settled nothing for as long as its leader was cut from its peers or its clients but not from its
copies. With 5% loss at the leaders' site the p99 was 2 to 6 s, and they kept the lead. Three places in the code each decided on
hand-overs, and a sick leader chose whichever copy was least behind, near or far.

## A cut from peers or clients

| Option | Fault |
|---|---|
| Followers probe peers, and the copy that reaches most leads | A kernel with one peer must move on that peer's word, so a peer that answers only followers sends the lead round. No copy is right if each reaches different peers. It does nothing for clients. Not built. |
| Followers keep standby links to every peer | Three times the connections, always, and a new rule at both ends. Not built. |
| A follower forwards a peer's bytes unread | An unauthenticated way from the public port to the copies' port. Not built. |
| **A follower makes the handshake, and relays** | Chosen. It needs nothing of the peer. |

We expected to move the lead as well once most traffic was relayed. That would save one round trip between copies, which at most doubles a
commit, and so is under the threshold for any other hand-over. Leaving it out means that peers have no say in who leads.

A follower cannot know who is dialling without a handshake, and would win the race wherever it is nearer than the leader. So it holds the socket
unread, and takes the dialler's still being there after 1 s as the evidence. That is longer than its patience for a leader. With less, it could
answer for one that was dead, and the dialler would then shun the copy that was about to be elected.

A leader asks its followers to dial over their standing connection. A new connection for each request would cost 1,500 handshakes a second with 300
dead peers, by arithmetic.

Clients ask for a relay by a header, so a 307 still tells them where the leader is. At first the Rust client closed its relay as soon as the direct way
returned, and the p99 of that period was 1,006 ms, which is the drill's wait before a retry. It now lets the relay bring its last answers.

## Loss

The first idea was to compare the tail of commit times. But the near link is lossy from both ends, so the near copy's commits would be no
better than the leader's: both fall back on the far copy. What the move gains is on the links to peers and clients. So two copies are compared by their links
to the **third**, which is the only thing that tells them apart.

Three kernels at 200 settlements a second, with real TCP between network namespaces and 5% dropped at the leaders' site. The machine was heavily
loaded by other work.

| Measure | Until each leader handed over, s | To the near copy, and it stayed |
|---|---|---|
| Hold-ups of round trips, BBR | 4, 16, 21 | 2 of 3 |
| The same, Reno | 2.4, 2.9, 5.0 | 2 of 3 |
| **With the system's count of resent packets**, BBR, two runs | 2.7 to 3.7 | 6 of 6 |
| The same, Reno | 3.0 to 3.2 | 3 of 3 |

Short of CPU, a sound link shows hold-ups of 10 to 15 ms, and three times that hides a lossy one. Counts have no such noise, but a TCP relay hides them,
so both are kept. The last two rows also count an heir's distance twice, and ignore a third copy that is itself lossy.

Three wrong turns were found in simulation:

- Hold-ups were measured from the quickest round trip of 8 s. A link that only became longer then looked lossy for that long. Each span now has its own floor.
- A far leader's commit (30 ms) is not three times a near copy's (4 ms and a sync) and 10 ms more, once a sync takes 3 ms. Distance is now a figure of its own.
- With the hand-over decided only at a beat, a leader whose disk filled told its kernel to refuse work first.

## Results

One run of each workload, on an idle 32-core AMD EPYC virtual machine, at 2,000 swaps a second. They predate the counts and the change to the client. Nothing was refused.

| p50 and p99, ms | Calm | Failed | Longest wait, s |
|---|---|---|---|
| `lost-carrier.toml` | 34.7, 38.5 | 51.4, 62.1 | 2.22 |
| `lossy-site.toml` | 35.6, 40.2 | 53.6, 69.4 | 1.06 |
| `dead-near-follower.toml` | 35.7, 39.3 | 170.5, 175.0 | 0.18 |
| `dead-site.toml` | 36.0, 40.0 | 174.5, 179.2 | 1.19 |

The floor is five commits and two round trips on a link: 24 ms when calm and 154 with the near follower dead, or 27 and 157 with syncs. So the p99 is 1.11 times
the floor with that follower dead, and 1.45 times when calm, where the aim was 1.3. The 12 ms were not traced. The drill's proxy does not narrow a
sender's window, so its loss is kinder than a network's.

One run of each at 4341d555, on a starved host: with the near follower dead the p99 was 178 ms, or 1.13 times the floor, and 62 when calm. The longest waits were 2.7 s in `lost-carrier.toml`, whose generator ran late,
and 1.11 s in `lossy-site.toml`, whose p99.9 of 1,023 ms missed its limit of 1,000.
