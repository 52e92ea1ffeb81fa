# Sharing one thread fairly, and refusing early

This is the scheduler that estimated its costs. [Measured time](measured-time.md) replaced the estimates, and kept most of its classes.

## The problem

A kernel is one thread. A peer draining 6 million entries, 300 peers being audited, a vat in a loop and a client at
twice saturation must each leave ordinary settlements alone. The simulator must also replay exactly, so the scheduler
cannot read a clock: costs are estimated from fuel, rows and bytes.

## Steps

**One queue of sources, equal turns.** Each peer, each vat, the clients, the timers and the jobs took turns of 40 µs.
It was fair, and the benchmarks showed it wrong twice.

- In `bench storm`, 300 busy peers left the three sources of a bystander's settlement 1% of the thread. Bystanders'
  p99 was 3.1 s during an audit and 8.2 s during repairs.
- At twice saturation, throughput fell to 26 to 59% and almost nothing was refused (0 to 5%). Admitting a call is the
  cheap part of it, so with an equal share the clients began far more than the peers could finish. About 75,000 calls
  were admitted, and waited 2 to 5 s.

**Classes.** Time is now shared first between five classes (short, long and bulk queues, clients, background jobs),
and then within each. A peer or vat changes class by how much it has waiting. Clients' time is priced at four times
its cost. At a fifth of the storm's size, on a busy machine, bystanders' p99 went from 739 to 503 ms in the audit, from
2,044 to 885 ms in repairs and from 200 to 44 ms in the sweep. The overload ratio went from 0.27 to 0.76.

A source was first reclassed at the end of every turn. Its last turn always finds nothing to do, so every heavy peer
came back as a short one. It is now reclassed only after a turn that did something.

**Refusing for a peer that is falling behind.** Pricing cannot help when the bottleneck is another kernel. A client's
call whose first crank sends to a connected peer is refused once that outbox has grown 16,384 entries above its
shortest on this connection. A fixed length would refuse clients all through the drain of an old backlog. Slowing the
whole client queue would let one silently cut peer stall everyone. With this the ratio measured 0.84 and 1.06, and
0.32 in a run with a disk stall; admitted calls' p99 fell from 9.6 s to between 1.2 and 2.5 s.

**Catching up.** Classes by backlog failed with 300 peers draining at once; [backlog](backlog.md) has the story. Peers
that connect with a backlog now have a class of their own until they have cleared it, and a peer or client pays for two
of a vat's tasks, not one.

**The price, again.** Pricing clients at four against every peer parked the busiest kernel's own clients in
`main.toml`: p99 was about 280 ms. Now only a peer with 4,096 entries waiting gains on clients. With that and a change
to which thread syncs, p99 was 70 ms. The overload ratio did not move (0.78 before; 0.74 to 0.84 after), and is a miss.
Jobs and collection cost twice what clients do, and stop while two epochs wait for a checkpoint. That last rule was a
guess at the cause of a 6 s spike in one sweep on a busy machine; its own effect was not measured.

## Overload, a second time

Those steps left three faults. At twice saturation, admitted swaps waited 2 to 3.5 s and throughput was 0.71 to 1.0. After
a failover the fixed queue of 4,096 refused a burst that the kernel could have cleared. And repeats of waiting calls each
took a place, so that queue was full at 1,300 distinct calls.

**Finish first.** A call that waits at the door has cost about 3 µs; one that is admitted waits again at every hop. So
once 256 calls are under way, clients' time is priced at 16 times a short queue's, and the excess gathers at the door.
The count halves each second, or long holds would make a crowd for ever. Pricing clients by the length of their own queue
cannot work, since admitting is cheap and that queue never grows. Pricing them by peers' backlogs would let a flood
between two vats starve unrelated clients.

**A burst is not overload.** No limit on length or on waiting time separates the two: a failover leaves a second's
arrivals, and overload should be cut to far less. What differs is the trend. A queue is overloaded if it holds half a
second of work and has grown for a second *of being served*, so that a stall does not count. Then the oldest calls go,
down to 0.1 s of work. The first version never refused a closed loop with a huge window, whose queue neither grows nor
shrinks; three seconds of that now count too. The same rule, on each outbox, replaced the 16,384 entries. The price is
that the first second of an overload is not refused.

**A flood of refusals.** Reading requests shares the thread, so while clients are queueing, cranks get three times what
the last look at the sockets took.

| `bench settle`, idle 32-core Zen 3 | `b838a7d` | `cb18911` |
|---|---|---|
| `overload_throughput_ratio` | 0.74 to 0.84 | 1.06 |
| Admitted swaps' p99, ms; and in the second half | 3,100 to 3,500 | 700; 460 |
| `flood_throughput_ratio`: 150,000 in flight, tried again at once | | 1.08 |

The ratios pass 1 because saturation is measured with a fixed window, which gathers at the slowest kernel. On a busy
machine, side by side with 0.1.0, the ratio was 0.71 against 0.57, and the flood's 0.68. Refusals are not rationed by
client, so a flood raises everyone's share of them.

## Prices, a second time

With short queues cheapest, 60,000 holds released at once gave bystanders a p99 of 1,511 ms. The hub took its quiet peers'
entries promptly, each made a commit for the two busy ledgers, and *their* answers piled up. So a live peer with 256 to
4,096 entries waiting now gains on short queues. At half their price the p99 was 67 ms, and at a quarter 60 (one run each,
side by side). Half was chosen, since it leaves bystanders a third of the thread beside a flood.

## Three hundred backlogs, a second time

Bystanders' p99 was 4.7 s in `backlog --calls 8100000 --peers 300`, all of it in the first 16 s after the sender's
restart. A peer stopped catching up only with under 32 entries waiting, and a live link always has more than that
unacknowledged; so the bystanders' own peers stayed among the 300. A peer has now caught up once it has sent all that it
has. Peers with backlogs also take their turns in runs of 1 ms, so that a batch touches one or two pairs and not dozens.
With 2 million calls on a busy machine the p99 was then 97 ms, nearly all at the heal: a short outbox was read in turn
behind 300 long ones. Reading short ones at every seal made it 18 ms.

## Who runs the vat

If a peer's entries were only moved to vats' queues, a fast peer would overflow them and calls would be rejected for
no reason but speed. So a peer runs the vat that it calls in its own turn, and its window is the backpressure. That
would let a looping vat hold up its link, so a vat whose cranks average over 2 ms is left to its own turns, behind a
bounded queue. A bound in entries is not enough for the 60 s promise: 100,000 calls that each burn their fuel would
take hours. A vat that has been slow for 16 cranks sheds the calls that it could not reach in 30 s.

Current figures are in [performance](../docs/performance.md).
