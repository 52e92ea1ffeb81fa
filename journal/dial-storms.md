# A failover with 1,000 peers

## The problem

In 0.5.0 it caused about 24,000 dials, and waits of 9 to 13 s. The target is 1 s.

## What was tried

One member with three copies and 1,000 single-copy peers ran on one machine of 32 cores, at 50 settlements a second, and the leader was killed. The machine's load
from this and other work was 85 to 146. So the times are far from a quiet machine's, and each figure is one run. Dials count every TCP connection.

Every row has X25519 in place of P-384, followers that hold and relay dials, and no second dial for 1 s once a TCP connection is taken. Those three were not measured apart.
The first was a wrong belief: the server still chose P-384, until [a later profile](charter.md#with-1000-kernels) showed it.

| | All links back, s | Longest wait, s | Dials | Leader's side threads, CPU s | Follower's |
|---|---|---|---|---|---|
| Only those | 89, 59 | 87, 58 | 66,000, 51,000 | 22, 22 | 20, 20 |
| Dials of peers that are owed nothing 1 ms apart | over 90 | | | | |
| Four side threads | 12, 35 | 11, 34 | 22,000, 39,000 | 9, 21 | 11, 20 |
| Both | 8, 32 | 8, 31 | 13,000, 39,000 | 8, 17 | 6, 16 |
| **Both at 2 ms, with turns and paced relays** | 2.4 | 1.6 | 5,800 | 2.5 | 0.9 |

On a machine of 32 cores with nothing else to do, at 59202e8e and 100 settlements a second, the longest waits after three kills in a row were
0.32, 0.20 and 0.31 s. A first burst of 400 a second had a longest wait of 15 ms there. Version 0.5.0 was not run beside it.
`bench peers` is a harder trial, in which every peer calls at the moment of the kill. In one run at 4341d555, on a starved host, five kills had a median of 0.82 s and a worst of 1.03, which misses. With no kill it took up to 0.40.

## Why

The guess was that cheaper handshakes and more threads would do. But the storm feeds itself, and they only move the point at which it starts.

- In the first run 66,000 connections made 1,346 links. A dialler's part of TLS ends first, and it gives up after 800 ms of silence. By then, most likely, the leader's
  second step was still behind a thousand first steps. So a handshake now waits for its *turn*, and one whose dialler has gone is never begun.
- A follower takes a leader that is a second late for one that cannot be reached, and relays. That costs the leader more handshakes. So relays begin 3 ms apart, and the
  leader sends for a peer only once it has been through those that wait to be accepted.

A fixed number of open handshakes was not built. Far or silent peers would hold its places while the processor was idle.

## What is left

- With all of this in place, a first burst on the same overloaded machine [silenced hundreds of links](bugs/late-peer-lost-its-links.md) with no failover.
- The wait of bystanders when 300 members return was not measured.
- Nothing was measured at the peak, or with distance between the peers.
