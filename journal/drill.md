# Testing from outside: the drill

The simulator sees everything but runs no socket, thread, TLS or real file. The drill runs all of those and may see only
what a user could. These are the decisions that shaped it, and what it found.

## The proxy

**Telling diallers apart.** A fault names a pair, so the proxy must know who dialled, and TLS hides that.

| Option | Why not |
|---|---|
| A listener for each pair | A handoff may open any link, so 600 kernels need 359,400 listeners and a roster each, against a limit of 20,000 files |
| The dialler's ID in the TLS server name | Puts it on the wire in clear in production, for a test's sake |
| A listener for each kernel, and a source address in 127/8 for each dialler | Chosen. It needs one setting, `dial_from`, that a multi-homed host wants anyway. |

The proxy sits at the dialler's side, so on many machines each needs only its own loopback.

**Delays under a millisecond.** `lost-machines.toml` asks for a round trip of 1 ms. The obvious proxy is two tokio tasks
for each direction, but tokio's timers count milliseconds and round up. Median round trip of 200 bytes and the proxy's
CPU time for it, three runs each, on a busy machine (load 36 on 32 cores), from `alternatives/tokio-proxy`:

| Proxy | No delay: µs | CPU µs | 1 ms asked: µs | CPU µs |
|---|---|---|---|---|
| None | 51 to 61 | | | |
| tokio tasks | 113 to 129 | 56 to 59 | 3,298 to 3,386 | 138 to 156 |
| Own threads on `polling` | 105 to 133 | 42 to 58 | 1,221 to 1,266 | 118 to 139 |
| Own threads on `mio`, with a timerfd (chosen) | 95 to 133 | 48 to 54 | 1,141 to 1,263 | 95 to 129 |

tokio turns 1 ms into 3.3, and a swap has two round trips. The move from `polling` to `mio` was a wrong guess about cost:
it saves several system calls for each chunk, and the CPU time did not move, because waking a thread in a virtual
machine is most of it. It stayed because it needs no `unsafe`.

On `main.toml`, on an idle machine, the proxy takes 1.1 cores. Leaving it out (`--direct`) took the median from 18.2 ms to
14.0 in one run of each, and left the p99 in the hundreds, so it was not the cause of that.

**A cut cannot drop bytes.** A TCP proxy that discards part of a stream corrupts it, which no network does. A cut
therefore holds bytes, closes and new connections back, and delivers them if the connection is still there at the heal.

## Losing power without a power switch

| Option | Trouble |
|---|---|
| Keep writes in memory until their sync | A plain crash then loses them too, so "recovered from unsynced data, answered, and then lost power" cannot happen. Reads need an overlay. |
| A FUSE or device-mapper disk | Needs root, and slows every sync |
| Write through, remember what each write replaced, and put that back (chosen) | One read for each write, paid only by kernels that will lose power |

Only the last was built. After the undo the process stops itself rather than exits, so it closes no connection, to
peers, copies or clients; it is killed just before its restart. The order matters: the disk goes first and the proxy
second. The other way round, a sync in progress would finish while the links were already dead, and hide a release that
came too early.

The same undo records give `backup` for free: copy the files while they change, then undo in the copy what was written
meanwhile. Pausing the process for the copy would have been a fault of its own, and a backup must disturb nothing.

With ordinary syncs the window between a write and its sync is a fraction of a millisecond, and one power loss will
rarely fall in it. `power-cuts.toml` adds 20 ms to each sync and cuts power twelve times for that reason.

## The checker

It draws the plan again from the seed. That began as a way to check the operations of a destroyed machine, whose history
is gone, and gave two more things: a machine that is started again knows exactly what it still has to submit, and a
history with requests left out cannot pass.

A notice has no answer, so nothing tells its client when it is done. A time stamp taken in the receiver's crank would
leave out the sync, and a call sent behind it would double the traffic under test. A second client follows each ledger's
list of notices instead. What it saw must still be there at the end, which also tests that nothing leaves early.

An `open_promise` is held for seconds by design, and is 3% of `faults.toml`, so no p99 could hold if its wait ran from
its arrival. Like a `long_hold`'s, it runs from the release.

## Many machines with no controller

Machines must exchange first references, which only a kernel's own operator can make. Deriving them from the seed would
have meant a way to fix a kernel's secrets. Each machine posts them on a read-only board instead. The same board says
"I have drained", which is better than agreeing on times: one box is simply the case with no neighbours, so there is one
driver and the tests on one box cover most of it.

## Where `main.toml`'s slowest 1% went

The baseline kept up with the load, with a median of 15 ms and a p99 of 335 to 797. `scripts/profile-drill` was written to
find out why. All figures here are from an otherwise idle machine with 32 cores.

The first guess was checkpoints or syncs, since those make spikes. But the p99 was 100 to 560 ms in *every* second, and
after the start no kernel went 40 ms without finishing an operation. So some operations were being passed over while
others ran. Kernel 0's thread was 87% busy, its sync thread 7% and its checkpoint thread 5%. The second guess, the
gateway's read loop, was wrong too: a trace in the node put the wait inside the kernel.

Two policies together caused it. A kernel with nothing ready synced on its own thread, which uses up a busy thread's
slack without showing as CPU time. And the scheduler charged clients four times what it charged peers, so a thread that
was never idle starved its own clients. Eight seconds of load, two runs of each, in ms:

| Policy | p50 | p99 | Kernels' CPU s |
|---|---|---|---|
| Both | 18.9, 15.4 | 307, 252 | 53, 52 |
| Clients charged like peers | 21.4, 18.0 | 343, 356 | 51, 51 |
| No sync on the kernel's thread | 9.4, 8.7 | 176, 355 | 66, 65 |
| Both changes | 8.6, 8.6 | 65, 72 | 65, 66 |
| Slices of 1,000 µs in place of 200 | 16.6, 18.0 | 416, 495 | 50, 50 |

Neither change alone moved the p99, which is why trying one switch at a time had missed it. Now a kernel syncs on its
own thread only while its batches are small, and clients pay more only while a peer is behind.

What is left is mostly plain cost. With both changes the p99 of an ordinary second was 16 to 36 ms (one in eight came
near 100), the same for every origin, with kernel 0's thread 89% busy; its profile is flat. A swap takes five syncs and six hops, each behind such a
thread. The first second of load is worse, near 80 ms, with every kernel slow for its first 30 to 60 ms; why was not found.
The drill does not pause between setup and load to hide that.

## Checks that could not fail

A review set `restart_s = 0.000001` with three copies, and the drill passed: it timed only whole kernels, and took a
figure that it lacked for a limit met. Reading the checker for the same fault, a pass for want of evidence, gave five more.

| It passed although | Now |
|---|---|
| A limit was not measured | Missed, unless the command line waived it, which the history records |
| Look-ups ran at 950 a second when the file asked for 2,500, since each slept for a timer's millisecond | They have a thread, and are held to the generator's 5 ms |
| A fault of the file never struck | A violation |
| The standing references were never made. Tables were set against what the vats said they held, and that against nothing. | Set against the file |
| The count of objects before load was missing, so no garbage could be found | A violation |
| A ledger said "insufficient funds" of an account that could not have run out | A violation |

One is left. A `full_disk` may fail no write, because the store has space in hand; the report gives the count.

IDs are now random UUIDs. The checker must get from an ID in a ledger's statement back to its operation, also for a
machine whose history is lost. A table would have to be drawn from the whole plan on every machine; instead the UUID's
second half is the operation's number, masked by a hash of its first.

## Keeping up with a hub

`hub.toml` was void: its arrivals went out 708 and 1,255 ms late at p99, in two runs on a busy machine. The guess was the
proxy, with 300 links. A profile during the cut showed two other things. Over 100,000 stranded operations each ask for
their status once a second, which took three to four cores of the same runtime that sends arrivals; and a task that is
spawned from outside waits behind all the work that tokio's threads already have. Those threads also spent as long
waiting for a core as running. Asking less often would have changed the workload.

| Change | Workload, and where | Late at p99, ms |
|---|---|---|
| None | `hub.toml`, 32 busy cores | 708, 1,255 |
| Overdue operations move to a second runtime, and ask in rounds on their own connections; nice -15 | 60 peers, 32 cores | 0.6 |
| The same, with one thread for each runtime | 100 peers, 8 busy cores | 221, 97 |
| Their retries go on those connections too, with three threads for each runtime | 50 peers, 8 busy cores | 3.9 |
| The same | `hub.toml`, at a load average of 200 to 480 | 8.6, still void |

The changes were not measured apart. Sending each first try from the generator's own thread was rejected: it would be
recorded as on time while it sat in a buffer, so the check would have stopped meaning anything.

**A small hub is hard to make collapse.** With `5359b7c` at 5,000 operations a second and a cut of 12 s:

| Peers × references | Cores | Median before the cut, ms | Calm after, s |
|---|---|---|---|
| 60 × 40,000 | 32 | 17 | 5 |
| 20 × 300,000 | 8 | 45 | 7 |
| 100 × 40,000 | 8 | 150 | Never; but the 8 cores themselves are full |
| 50 × 100,000 (`small-hub.toml`) | 8 | 200 | Never, and 1,791 are refused |

Six million references are not enough by themselves: it also takes many peers, each tracing and each with short batches.
The last two ran beside more other work than the first two, so on an idle machine the small hub may collapse less.

**The calm level needs a ceiling.** A hub that was already 16 s behind before its cut was reported calm when it got back to
that. The level is now at most the file's own limit on p99.

## Payments by name

Every figure of the drill was of `settle`, and banks call `pay`. A `[scheme]` keeps the drill's escrow and ledger on each kernel, and deploys
the shipped hub or bank beside them. So links, faults, many machines and the measures of waits are the same code for both. A second
driver would have had to repeat all four.

**The twins.** The limits were committed before the first run, and a test holds each file to its twin's rates, limits and skew. Four things differ.

| | `settle` | By name | Why |
|---|---|---|---|
| Exponents | 0.5 and 0.8 | 0.65 for both | The origin now has a leg. The old ones would put the busiest ledger in about 47%, and not 40%. |
| Ledgers on many machines | 25 | 1,000 | Each member is a bank |
| Payload | 0.3 to 3 KB a leg | A reference of 35 to 140 bytes | `pay` carries no more. This makes the file easier than its twin. |
| Timeout | 10 s | 60 s | The hub chooses it. The limit on the longest wait is the same. |

**A return is an operation of its own.** A single copy serves only its own machine, so the payer's client cannot make the payee's call. The plan
picks a payment of 1 to 2 s before, without knowing its outcome. `no_payment` is then right unless the payer had been told of the commit.

**A repeat needs a new key.** Under the same idempotency key the kernel answers it, and the bank is not tested. A third try up to 2 s after the
outcome is what crosses a move or a restore.

**The books are the judge.** Several escrows may list one payment, so the checker goes by the ledgers' lines. It does not count a scheme's garbage, since banks
and hubs keep objects of their own.

**Cost.** At 2,000 a second on an overloaded machine, the clients' threads took 177 µs a call by name and 134 µs by `settle`, and the proxy 378 and 143, one run each.
Such a rate is mostly wake-ups, and says little of 60,000. Forty banks of 2,000 aliases were set up in 6.8 s, of which the directory used 0.3 s of CPU.

**Its first run under faults found a bug:** [a bank denied a confirmed payment](bugs/return-denied-a-confirmed-payment.md).

**Its second finding was N1.** The small test failed once at a load average near 50: a restored bank forgot six payments and denied fifteen returns. The first
guess was a race between the bank's recovery and the hub's, and 47 runs, eight of them a sweep of that timing, showed none. Cutting the bank off showed nothing either, since
the proxy accepts a connection and the kernel then waits 10 s for its greeting. It came back, with the same operation first, once the only peer that had seen
the lost history was down as the bank started. The bank served from its old disk for 1.6 s. The checker now allows that only before the bank's new incarnation, and only
beside another fault. It also took a payment's planned hub for its real one during a move, and so once expected a fence that was not due.

## What it found

| Finding | Whose fault |
|---|---|
| A call pipelined on a promise that lost state had rejected failed as plain `BadTarget`, so the cause was lost (`lost-disks.toml`, first run) | The kernel's; the rejection now names it |
| A reference whose home had been wiped, handed over twice, arrived as two unequal objects (random workload 21) | The kernel's; it now keeps its identity |
| A wiped kernel could not be linked again while another was fenced (random workloads 11 and 16) | The drill's |
| `faults.toml` seed 6 ended with one entry in five outboxes | The drill's: it had caught the cycle collector's probes. The first fix looked again for 3 s, which would also have excused a real call sent late. It now looks once and leaves out only probes. |
| The planted bug "honour a stale drop" went unnoticed | The drill's: the target kept a churn's objects alive itself, so deleting their export cost nothing. Now only the caller holds them. |
| A notice was called lost that had been saved before a backup, delivered after it, and rolled back with that disk (random workloads 50, 57 and 63) | The checker's: it took the end of the operation for the message's arrival |

The hand-written workloads found one of these six, and small random ones with overlapping faults found three. The other
two came from repeating seeds and from planting a bug.

## Late generators at national rates

Runs were void with a generator that was from 10 ms to 4.5 s late. These were measured on a crowded machine, with the drill and its twelve kernels on four cores unless the row says otherwise.

| Cause | Change | Late at p99, ms: before; after |
|---|---|---|
| A thread at nice -20 has a large share, but when it wakes it waits out the running thread's slice of 2.8 ms | The drill's threads ask for a slice of 0.1 ms, which Linux honours from 6.12. Kernels are given the usual one back. | 3.6, 5.2, 4.1; 1.3, 1.9, 1.1, in turn, at 18,000 swaps a second. One more run with the change, at 12,000, had 6.3. |
| In `returning-members.toml`, each of 300 cuts had every connection judged against every rule, while a thread of the clients waited | A fault disturbs only the connections of its own ends | 3,042; 4.1, in one run each, with 306 kernels on all cores and a twentieth of the load |
| Under overload, overdue operations take 80% of the drill's CPU, at the arrivals' priority | They give way, at nice -10 and with the usual slice. Dropped. | 1.3, 1.9, 1.1; 2.8, 1.0, 1.0 |
| In `bulk.toml`, 10,000 arrivals have one time | None. Four threads need about 60 ms to send them, so that file is always void. | 55 |

The profile of the arrivals' threads is flat: no function has over 6% of them. The proxies had 3% of the drill's CPU. So nothing was made cheaper.

In an overload by name the drill took 77 core-seconds in all, and its kernels 185 in the load and the drain. Repeats and arrivals had about 45% of the drill each, and no function over 5%.
A wrong guess was that thirteen of its threads spun. `top -H` shows each process's total in the row of its main thread, and every kernel has the drill's name.
