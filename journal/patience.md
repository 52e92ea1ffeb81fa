# How long to wait for a silent leader

## The problem

A follower gave up on a busy leader after 75 ms, and grew more patient only after a silence had ended by itself. That had
two faults. On machines that were all short of CPU, the first long stall always cost an election, to a copy that was no
better. Two commands had grown retry loops to live with it. And each false alarm doubled the patience, up to 550 ms, so
after a few stalls of 200 ms a real failover took 478 ms in simulation, and up to 700 on real processes. 0.3.0 had stayed
under 450.

## What a follower can know

We logged how late each copy's own timer fired, and the gaps in its leader's messages.

| Machine | Timers over 4 ms late, in a run | The worst few | The longest gaps |
|---|---|---|---|
| 32 cores, shared with compilers | 8 to 18 | 6 to 11 ms | 50 ms |
| 2 cores, shared with 16 spinning processes | 240 to 400 | 30 to 230 ms | 87 ms |

So a starved machine gives hundreds of warnings before it holds a leader up for long, and it gives them to an idle copy
too. The leader's own lateness is no excuse: if only its machine is starved, it should go.

## Three designs

| Design | Patience under traffic |
|---|---|
| Fixed | 75 ms, or twice the longest silence seen |
| **Jitter** | The same, or ten times the lateness of the steadier follower's own timers, and at most 350 ms |
| [Accrual](alternatives/accrual-detector.patch) | Twelve times the mean gap between the leader's messages over 2 s, with each gap weighed by its length; from 37 to 350 ms |

One late timer can only double the jitter, since a pause or a slow start would otherwise slow the next failover. The same
figure excuses a leader's slow sync, and widens the margin before it hands over as slow.

False alarms, with the three programs running side by side, each as six kernels of three copies with no fault. A
suspicion is one follower giving up, and an election takes two.

| Machine | Fixed | Jitter | Accrual |
|---|---|---|---|
| 4 cores beside 12 spinning processes, 45 s | 6 suspicions, 1 disk called hung, 1 election | none | not run |
| 4 cores beside 10, 100 s | 13 suspicions, 3 disks called hung, and the run failed | 1 suspicion | 4 suspicions |
| 32 cores at a load of 100 to 190, 7 minutes at 1,500 swaps a second | none | none | 1 suspicion |

The longest wait of a strike, as the median of four, at 4,000 swaps a second on the shared machine, in turn:

| Load | Paused: jitter | accrual | Deaf: jitter | accrual |
|---|---|---|---|---|
| 50 to 70 | 175 ms | 149 | 174 | 108 |
| 95 | 173 | 151 | 182 | 147 |
| 130 to 160 | 413 | 320 | 240 | 280 |

On an idle 32-core EPYC at 8,334 swaps a second, one run each, as the median and the longest wait in ms. With no fault the p99
was 20 ms and the longest 38. The accrual run was a fifth as long, on a younger store, with ten strikes a kind and not twenty.

| | Killed | Power lost | Paused | Deaf | Disk full | Disk hung |
|---|---|---|---|---|---|---|
| Jitter | 132, 223 | 227, 391 | 253, 362 | 205, 365 | 89, 139 | 208, 288 |
| Accrual | | | 139, 262 | 119, 168 | | |

**Both miss 200 ms, and a killed leader misses 100.** Accrual is clearly the faster, by more than the shared machine had
suggested. We kept jitter because not flapping comes first: accrual had more false alarms, would replace a steady leader for
one stall of 40 ms, and has had no long run. Jitter had no suspicion in 30 minutes at 8,334 swaps a second and 5 with 40 ms between copies,
as 15 runs on fresh stores at a load of 54 to 158. The next thing to try is accrual with jitter as its floor.

Noticing is only part of the wait. On the shared machine a killed process took 20 ms to close its sockets, the election and boot took 5, and
the links to peers 20 more. A swap then had its remaining syncs to make, behind all that had arrived meanwhile. The new leader's profile was
like any other, so cold caches are not the cause.

In one of the 120 strikes no other copy took over within 20 s, though no wait was longer than those above. The benchmark does
not say which kind it was. A full disk is not noticed until the store next grows, which would explain it.

`lost-machines.toml` misses its 50 ms on that machine too: bystanders' p99 was 75 and 237 ms, and 52 and 41 before the first
fault. On six machines of 8 cores it was 156, and 125 before. So the limit is used up by three copies' ordinary
waits before a machine is lost, and quicker elections cannot meet it. Of [two ways to shorten those](overlap.md), one lost and the other gains
little at this rate. The run of 237 was not traced. On a slower day the workload overloaded both this program and 0.3.0, from its third second,
before any machine was lost. This one then fared worse: it refused 24% where 0.3.0 refused 4%, in one run each.

## The ceiling

No rule can both sit out a 440 ms stall and replace a dead leader within 450 ms of its last word. We chose the bound: a
leader that freezes for over 350 ms under traffic is replaced each time, as in 0.3.0. Silence is counted only in beats that
the follower was awake for, so followers that freeze along with it still wait. On real processes, ten false alarms in a row
now end at 383 ms.

For the same reason, a leader on steady machines cannot survive a first stall of 300 ms and also be replaced within 200.
Its test rightly asks for 50 ms. Others ask for 300 ms after one false alarm, and for 200 ms from the start when all three
are short of CPU.

## Found on the way

- **Followers called a leader deaf for their own delay.** Pulses that had waited to be read came all at once, and counted
  as answered since the last good one. The count now starts at the first answer.
- **An idle leader's failover took 630 to 720 ms**, which had been blamed on false alarms. The follower that should win the tie
  had asked too early, and waited 100 ms to ask again. It now asks when the other does: at most 606 ms in 50 seeds, against 698.
- **A hand-over was refused** if the chosen copy was a tick behind at that instant, which under load it often is. The
  leader now keeps the request for 10 s and serves meanwhile, so the command asks once.

A run of 600 kernels, whose hub had a store of 1.7 GB, was down for 114 s after a partition and then a lost machine. Its logs
showed three more.

- **The log was kept for an absent copy for only 10 s**, so a 20 s partition cost a whole checkpoint. It is now kept
  while it is smaller than the checkpoint. A new leader has no acknowledgement from such a copy, and uses its last report.
- **The transfer kept its delays** while every call was waiting for it. It is now delayed only while another follower keeps up.
- **A second transfer starved** behind the first, and began again every 10 s. Sharing equally would double the outage,
  so the one that is further on goes first, and the other gets a piece every half second.

A follower there also reported its kernel stuck for 11 s. We did not reproduce that. The only long step that we found in a
follower's loop was replaying a long log at once, which now goes 4 MiB at a time.
