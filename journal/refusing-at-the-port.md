# Refusing at the port

## The problem

In the first run with 1,000 members, one escrow went on refusing half of 1,340 payments a second after a burst, with no fault. `bench overload` was written to show that on one machine.
It keeps an escrow's kernel to one core, and offers 8 s of overload and then 8 s at 60% of saturation. On 0.7.0, four streams that repeat three times, 250 ms apart, got nothing committed within 3 s from the
fifth second of twice saturation to the end of the run.

Two things kept it so. A stream was read 32 KiB at a time between the kernel's turns, so the queue stood in sockets, where nothing timed it. And each repeat and each refusal took about 8 µs of a thread on which
a payment takes 55 to 70. At five times saturation with four tries, twenty requests come for each payment that can run. For a goodput of 0.9, a refusal must then cost about 0.3 µs.

## The design

The kernel still decides that it is overloaded, by the same standing delay. After each turn it tells the gateway how many requests wait and how many may. The gateway refuses the rest, and says so, which keeps the overload declared.

| Option | Why not, or result |
|---|---|
| A cap on open requests | Calls that wait for one cut ledger would shut out everyone. Only those at the door are counted. |
| A queue in the gateway, and a short door | It would be a second fair queue and a second measure of delay, and the simulator runs neither. Not built. |
| Passing a multiple of what the kernel accepts, at random | It needs nothing from the kernel, but refuses bystanders as often as floods. Not built. |
| **A quota by flow, with no queue** | Chosen. A request has a weight, so a batch that declares its items will need only another way to be weighed. |

The refusal has the form that an eviction had in 0.7: `Busy`, in doubt. So no library of 0.7 can take it for "did not run". Our own `network apply` did, for a look-up, and was mended.

## What each step gained

All are single runs on a 32-core Xeon that others kept at a load of 25 to 180, so a figure moves by 0.1 or more from run to run. These are streams on near links.

| `goodput_ratio` | Twice | Five times |
|---|---|---|
| 0.7.0 | 0.36 | 0.04 |
| The quota, and a stream's reads doubled in each turn that it stays behind | 1.01 | 0.08 |
| Reads for as long as the last turn took, a flow's lead bounded at 1,024, and a full door kept full by the port's refusals | 0.92 | 0.84, 0.64, 0.70, 0.62 |
| The floods' room doubled, and the reserve spared by the door | 0.85, 0.80 | 0.83, 0.76 |

**Wrong guesses.**

- That reading more could only help. Before overload was declared, intake took nearly all of the thread. A door that the port held just short of full stopped counting as full, the quota was forgotten, and it began again.
- That the cost of a refusal was what was left. In a profile the port's refusals are a few percent. Most of the loss is the first 1.3 s, when the overload is still taken for a burst: 55,000 requests
  were parsed, queued and then refused by the kernel. That is the price of never refusing a burst of up to 32,768 calls. `steady_ratio` leaves it out, and `goodput_ratio` does not.

The figures above divide by a saturation that was timed only before the overload, on a smaller store. The benchmark now times it afterwards too, and takes the mean. The next table uses that, but for 0.7.0.

| `goodput_ratio`; `calm_after_s` | 0.7.0, at a load of 25 to 50 | Now, at a load of 180 to 200 |
|---|---|---|
| Streams, near: twice, five times | 0.36, 0.04; never, never | 1.04, 1.10; never, never |
| Streams, far | 0.47, 0.23; never, never | 0.84, 0.90; 2, 2 |
| HTTP, near | 0.78, 1.07; 2, 0 | 0.22, 0.93; 1, never |
| HTTP, far | 1.15, 1.04; 0, 0 | 0.88, 0.59; 0, 3 |

**The target of 0.9 in each is not shown.** The last column is void: saturation itself went from 11,200 to 4,600 between two trials. One more run of streams on near links, at a load of 120 to 240, gave 1.16 and 0.54, and was calm after 2 and 5 s.
At a load of 40 to 70, streams were calm within 2 s in ten of eleven trials
from the third step on, and the other had only 4 s to be so. Every answer and balance was right in every run that ended, and the kernel stayed within its budget of 512 MiB, at 465 or less.

## Plain HTTP

A connection has one request at a time, so the port's 4,096 places bound the queue. With 3,500 connections 0.7.0 kept 0.78 to 1.15 of saturation, and was calm within 2 s. The hard case is more clients than places,
each of which repeats a 429 at once, and connects again when it is evicted or has waited a second: `--clients http --times 5 --connections 9000`.

| | `goodput_ratio` | Calm within 8 s |
|---|---|---|
| The quota, with refusals held so that 2,000 leave a second | 0.34 | No |
| And at most 500 waiting clients evicted a second | 0.51, 0.47 | No |
| And a request waits 0.7 s for room before it is refused | 0.82 | No |

A refusal over HTTP costs about half of a payment, and only brings the request back, so waiting is better for both sides. What keeps the kernel slow afterwards was not traced. The guess is the queue of
connections that have yet to be accepted: the port takes 16 at a time between turns, and a client that has hung up is still in it.

## Older mechanisms, turned off in turn

Each trial ran the simulator's 32 scenarios in `overload` and `bystanders`, without the slowest and the expected failures. No workload was run, since the machine was too busy to judge one.

| Turned off | Scenarios that failed |
|---|---|
| Shedding a flood at its vat (`clients/backlogs.rs`) | `a_flood_that_queues_at_its_vat_is_refused_until_the_rest_wait_little` |
| The crowd (`clients/crowd.rs`) | `a_crowd_that_queues_at_the_door_yields_to_the_backlog_that_holds_up_its_answers`, `a_crowd_that_stays_stuck_yields_to_a_long_backlog` |
| Only a stuck crowd's yielding | The same two |
| `Lane::Door` | `a_hubs_own_clients_are_served_while_its_members_keep_it_full` |
| `Lane::Answers` | `a_hubs_own_calls_end_while_its_members_keep_it_full` |
| Short slices while a long line is being passed | None. It stays, for its [gain on real kernels](door.md#a-flood-of-clients), which was not measured again. |

So nothing was deleted. `kernel/load/` has the measure of delay, the quota and their numbers. The scheduler's lanes, a vat's shedding, the guesses of a batch's size and the spacing of groups still have their own.

## The starved escrow

`starved-escrow.toml` and `starved-escrow-refuses.toml` give a kernel 20% and 12% of a core. Both fail on 0.7.0.
**They still fail, and so does their control with no burst.** On this machine the kernel waited for a core in half of the time that it was not paused, and committed 600 to 1,200 a second of the 1,230 that it needs.
So they have yet to be judged. In `starved-escrow` at a load of 50 to 70, the median wait of the last ten seconds fell from 15 s to 1.6 and 3.6, but 22% and 46% failed, where 20% had. Payments that were refused in doubt
then ask once a second until a look-up gets through, which came to 30,000 a second.
