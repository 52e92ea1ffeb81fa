# The whole network on many machines

Each target size had been run alone. These runs put them together: 600 kernels, the peak, a hub with 12 million
references, three copies, and machines that really lose power, are cut off and are destroyed.

The machines were VMs (AMD EPYC) 2 to 3 ms apart. Their traffic passes through tunnels that use the VMs' own cores, about
1.3 cores on a busy one, and one VM can be twice as fast as the next. Every figure is of one run.

## How many machines

The first guess was that 20 machines of 8 cores, which carry the network with one copy, would carry three too.

| Machines | Copies | Before any fault: p50, p99 of swaps that avoid the hub, ms | What limited it |
|---|---|---|---|
| 20 × 8 cores | 1 | 11 to 15, 36 to 42 | Nothing |
| 20 × 8 | 3 | 86 to 123, 252 to 456 | Every machine was full, and the hub was behind from the start |
| 12 × 8 and 45 × 4 | 3 | 30 to 34, 198 to 513 | 57 is a multiple of 3 |
| 21 × 8 and 40 × 4 (`cluster-peak.toml`) | 3 | 28, 71 | Busy leaders on 4 cores, over 90% used |
| 61, with 8 cores under each busy leader (the same) | 3 | 24, 64 | |

Copies are dealt to machines in turn and first copies lead, so with 57 machines 19 ran every vat. The manual now says so.
Rotating the deal would hide that from the drill, but not from an operator who lays out a network the same way.

A hub would have machines of its own, and in the drill it shared one with 29 kernels and their proxy. `--alone` gives it
that. The rule for placement had been written three times, in the layout, the driver and the checker, and is now one type.

## Faults that no history shows

A partition leaves no trace in the drill's history, and a destroyed machine takes its history with it, so their victims
counted as bystanders.

| Option | Why not |
|---|---|
| Machines ping each other and record silences | A machine that is merely slow would excuse its own waits |
| Take the times from the kernels' logs | The checker would believe what it checks |
| Whoever applies a fault tells the checker (`--outage`) | Chosen |

The times must be those at which the fault struck. Given the planned ones, 32 s early, the checker reported a bystanders'
p99.9 of 18 s, which was first taken for a fault of the kernels.

A replaced machine's clients submit everything again, 1,024 at a time, since they cannot know what had ended. On six
machines that was 165,000 operations, and bystanders' p99 for the run was 606 ms where it had been 150. That load is left
in, and counts against the bystanders.

## What the runs found

| Finding | Whose fault, and the cure |
|---|---|
| Ten operations ran after their client had given them up | The client library's. See below. |
| After a 60 s cut, and whenever the hub was behind at all, its own clients starved: a median of 3.6 to 10 s | The scheduler's; [the cure](hub-recovery.md) |
| A copy of the hub that was cut off for 20 s needed the whole 1.7 GB again. A second copy was destroyed meanwhile, and the hub was down for 114 s. | The leader kept its log for a silent copy for only 10 s. It now keeps it while it is smaller than the checkpoint. |
| That transfer ran at 15 MB/s although nothing could commit without it, and starved a second one, which began four times | It was throttled for traffic that it was itself holding up. Both are cured. |
| A kernel handed over during its audit, which failed the run | The drill's. Each of a kernel's machines now waits until it leads or another has posted the result. |
| Setting up 1,000 kernels took 140 s | The drill's. 55 kernels on one machine waited 10 s for the first to compile their module, and then all compiled it. One now goes first. |
| That run began late, and left 130,000 waits out as if their clients had been down | The drill's. Such a run is now void. |

**A request that outlived its connection.** A client wrote a settlement just as its machine was cut off. After 15 s it gave the
connection up. After the heal it asked, and was told that the key was unknown; it tried again and was refused; and then the
first request arrived and paid. Closing a socket does not stop the system from sending what was written to it. The drill's
proxy could never show this, since clients do not pass through it. The kernel was right throughout, and `UnknownKey` was
already marked in doubt, so one cure was to loosen the drill's rule. But a user would reason as the drill did. Both
libraries now reset a connection that they close, which leaves only packets that are already on their way.

## The hub alone on its machine

`hub.toml`'s load with no fault, in steps of a tenth every 5 s; the hub on 8 cores and the other 306 kernels on 19 machines.

| | References a peer | Fastest step with members' p99 under 100 ms | The hub's own clients at about 8,000 a second: p50, p99, ms |
|---|---|---|---|
| `5359b7c` | 40,000 | 10,000 | 21, 72 |
| | 400 | 10,600 | 22, 60 |
| `7326d31` | 40,000 | 10,700 | 30, 105 |
| | 400 | 9,700 | 31, 332 |

So a calm hub is no faster than it was. The old one had 35 s of quiet after its setup. In a run where the load followed at
once, its p99 was 0.4 to 8 s for 35 s at under 2,000 a second. At 4,200 a second the new hub's thread is 72% busy, from
which 6,000 was predicted as its limit; at about 9,000 it is 84% busy, because batches grow.

## Three copies against a bare probe

`cluster-peak.toml --copies 3` on 61 machines. The probe makes the same five rounds and six hops with no kernel, and was run
on the first set of machines. Waits are p50, p99 in ms, and then the kernels' CPU seconds for each second of load.

| Machines | Round trip | Probe | `5359b7c` | New | New, with rounds that do not overlap |
|---|---|---|---|---|---|
| Busy leaders on 4 cores (`ea18ad5`) | 2 to 3 ms | 16, 22; under load 20, 32 | 30, 60; 44 | 28, 71; 53 | |
| | 40 ms | 322, 328 | 340, 402; 44 | 348, 527; 60 | |
| On 8 (`c0c51c3`) | 2 to 3 ms | | 25, 48; 45 | 24, 64; 55 | 26, 80; 52 |
| | 40 ms | | | 337, 383; 62 | 341, 386; 60 |

The guess was that overlapping rounds, being smaller and more, had filled the machines. They cost 3 to 6% of the CPU and
shorten the median, so they stay. The rest was not traced at this size. On 12 kernels the one clear change is the copies'
clock, which wakes 2.6 times as often and takes 3 ms more a second in each process; for 1,800 that would be 5 of the 10 cores. The p99 of 64 includes one stall of 1.2 s, whose
cause was not found; most of that run's seconds had a p99 near 50.

## The runs of `1b78ace`

All are on VMs of 8 cores, with `--alone 1`. No run broke an invariant, was void, or left anything in
doubt. The files' limit on bystanders' p99 is 60 ms, and **no run met that as stated**; the checker widens it for the slowest disk.

| | `cluster-failures.toml` | `cluster-thousand.toml` | `cluster-hub.toml` |
|---|---|---|---|
| Machines; kernels × copies | 61; 600 × 3 | 61; 1,000 × 3 | 20; 600 × 1 |
| Operations, and seconds of load | 7,499,565 in 900 | 499,147 in 60 | 1,252,294 in 150 |
| Bystanders: p50, p99, p99.9, ms | 37, 87, 141 | 39, 88, 242 | 19, 68, 98 |
| The widened limit on p99 | 107 | 153 | 107 |
| The p99 of the hub's own clients | **miss:** 122 | 93 | 76 |
| Share touched; its p50, p99, ms | 10.2%; 42, 988 | None | 23.5%; infinite |
| `recovery_s` | 2.6 | | 5.3, and calm after 5 s |
| Refused | 3,886 | 0 | 194,507 (15.5%) |
| Left out, because their clients' machine was down | 119,859 (1.6%) | 0 | 0 |
| Cores that the kernels used | 65 | 78 | 26 |

The 15 minutes had these faults. The last column is the worst second's p99 over the whole network.

| At, s | Machine | Fault | ms |
|---|---|---|---|
| 100 | The hub's leader | Loses power for 10 s | 2,120 |
| 190 | The busiest core kernel's leader, 30 other copies, and clients | Cut off for 30 s | 2,007, and 2,087 at the heal |
| 290 | The hub's leader | Cut off for 30 s | 1,500 |
| 400 | A follower of the hub | Destroyed. Its replacement started 40 s later, and had been filled after 55 s more. | Under 300 |
| 579 | The second core kernel's leader, 30 other copies, and clients | Loses power for 10 s | 565 |
| 649 | The third's, likewise | Destroyed, and replaced after 38 s | 437, and 875 when its clients came back |
| 801 | The hub's leader | Loses power for 10 s | 2,161 |

The hub had a new leader within about 0.15 s of each power loss, but took about 3 s to be calm. Whether that is its 319 peers
reconnecting or its cold caches was not measured.

All 3,886 refusals were `Busy`, in one second, to the clients that had been cut off for 30 s: they had spent their retries, and
then all submitted at once. They are among the waits left out, so `refused_pct` is 0; as a share of all operations they are 0.05%,
over the file's 0.01.

The hub's cut, as p50 and p99 in ms. In the cut, 89% of what needs the hub fails; nothing else does, and nothing that starts after the heal.

| Stream | Before | During | The 10 s after the heal | Later |
|---|---|---|---|---|
| Through the hub | 21, 47 | Infinite | 25, 4,118 | 18, 77 |
| The hub's own clients | 27, 57 | Infinite | 38, 4,314 | 26, 82 |
| Wholesale | 21, 50 | 19, 51 | 21, 56 | 26, 91 |
| Retail | 19, 44 | 17, 42 | 16, 49 | 15, 61 |

At `6a5d158`, on a machine that it shared, the hub was calm after 10 s with a relapse of 3, and its own clients' median in those
10 s was 3.6 s. At `9c087e2`, on other VMs, it was calm after 4 s and bystanders' p99 was 41 ms.

## The runs of `c3520c9`

The same three files, numbers of machines, options and faults, on new VMs of 8 cores. **All three pass.** No run broke an invariant,
was void, or left anything in doubt. One stream is over the stated 60 ms and passes only by the widened limit: wholesale in
`cluster-failures.toml`, at 64. `1b78ace` was not run on these VMs, so the gain cannot be divided between the kernel and the machines.

| | `cluster-failures.toml` | `cluster-thousand.toml` | `cluster-hub.toml` |
|---|---|---|---|
| Machines; kernels × copies | 61; 600 × 3 | 61; 1,000 × 3 | 20; 600 × 1 |
| Operations, and seconds of load | 7,499,565 in 900 | 499,147 in 60 | 1,252,294 in 150 |
| Bystanders: p50, p99, p99.9, ms | 24, 55, 88 | 25, 52, 70 | 11, 30, 45 |
| The widened limit on p99 | 93 | 129 | 88 |
| The p99 of the hub's own clients | 53 | 49 | 29 |
| Share touched; its p50, p99, ms | 10.5%; 25, 538 | None | 23.5%; infinite |
| `recovery_s` | 2.1 | | 3.5, and calm after 2 s |
| Refused | 0 | 0 | 191,168 (15.3%) |
| Left out, because their clients' machine was down | 120,521 (1.6%) | 0 | 0 |
| Cores that the kernels used | 57 | 66 | 24 |

The first launch of `cluster-failures.toml` left 24 s for setup where the file asks for 120. It was stopped before its load, and started afresh.

| At, s | Machine | Fault | The worst second's p99, ms |
|---|---|---|---|
| 100 | The hub's leader | Loses power for 10 s | 1,505 |
| 190 | The busiest core kernel's leader, 30 other copies, and clients | Cut off for 30 s | 2,053 |
| 290 | The hub's leader | Cut off for 30 s | 980 |
| 400 | A follower of the hub | Destroyed. Its replacement started 45 s later, and had been filled after 27 s more. | 75 |
| 579 | The second core kernel's leader, 30 other copies, and clients | Loses power for 10 s | 354 |
| 649 | The third's, likewise | Destroyed, and replaced after 42 s | 369 |
| 801 | The hub's leader | Loses power for 10 s | 1,313 |

The hub had a new leader about 0.1 s after each power loss, and the network's p99 was over 150 ms for two seconds.

**A copy that was cut off is slow to come back.** After each cut of 30 s, the old leader still answered 503 at 11 and 14 s after the heal.
Its log first names the new leader 27 and 23 s after the heal, so those kernels ran on two copies for nearly twice the cut.
The network's p99 rose to 178 and 397 ms for one second at about those times. The times fit TCP's doubling wait to send again on a
connection that outlived the cut, but that was not confirmed. Whether `1b78ace` did the same is not known.
