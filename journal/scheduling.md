# Sharing one thread fairly, and refusing early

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

## Who runs the vat

If a peer's entries were only moved to vats' queues, a fast peer would overflow them and calls would be rejected for
no reason but speed. So a peer runs the vat that it calls in its own turn, and its window is the backpressure. That
would let a looping vat hold up its link, so a vat whose cranks average over 2 ms is left to its own turns, behind a
bounded queue. A bound in entries is not enough for the 60 s promise: 100,000 calls that each burn their fuel would
take hours. A vat that has been slow for 16 cranks sheds the calls that it could not reach in 30 s.

Current figures are in [performance](../docs/performance.md).
