# Spans and clocks

## The problem

The SDK turned `sleep(span)` into `now() + span`, and the kernel kept that as an instant. With the clock set back an hour,
a settlement with `timeout_ms: 3000` held its money for an hour; set forward, it refunded after 26 ms. A failover to a copy
with another clock did the same with no jump at all. Incarnations were numbered by the wall clock, so one begun on a new
machine with a slow clock was refused by its peers and fenced, and `incarnation new` could not cure it.

## Spans

| Option | Why not, or why |
|---|---|
| The kernel's uptime, which leases already use | It stands still while the kernel is down, and was saved only in records. An idle kernel that restarts every 50 minutes would never end an hour's sleep. |
| Let uptime count downtime | A key would then expire during a day's outage, and a client's retry would run twice |
| The wall clock, with jumps detected and subtracted | It cannot tell downtime from a jump while the kernel is down, which is when clocks are set |
| A third clock: uptime, plus the downtime that can be measured | Chosen |

Each boot stores the machine's monotonic clock and the ID of the operating system's boot. The next boot on the same
machine knows exactly how much time has passed. Anywhere else it knows only the last record, so an idle kernel writes one
now and then while a span runs. The gap is an eighth of what is left, which keeps a 3 s timeout close and costs a
three-day hold one record a minute.

Keeping a reading for each machine that has led looked better, and is wrong. Time lost at one failover would come back
at the next, and end early a span that began in between.

A module from an earlier SDK passes only an instant. Its call to `now` just before waiting does not mark a span, since
`sleep_until(now() + span)` makes the same calls. Such modules behave as they did.

## When every copy restarts

The copies date the last record in memory, so a restart of all of them [left the outage unmeasured](bugs/restart-of-all-copies-was-unmeasured.md) unless the same one led again.

| Option | Why not, or why |
|---|---|
| Each copy notes in a file when each record came, by its own clock | It would also outlast the loss of the last leader's machine. But it is one more write in every round, under the copy's lock. A note that is written less often goes stale if an earlier program appends meanwhile. |
| Each leader stores how its followers' clocks stand to its own | Clocks drift over a tenure of months, so it must be written again and again. |
| Let the last leader lead again | Its log may not be the most recent. |
| **Ask the last leader what its clocks read** | Chosen. Three voters that have all restarted wait for each other anyway. The one clock is compared only with itself, and nothing is stored. |

In 180 simulated restarts the doubt was at most 4 ms. At first that machine's clocks were believed over all others, [which was wrong](bugs/frozen-clocks-hid-an-outage.md).

## The order of incarnations

A machine that has lost everything cannot know the last number. When a peer shows a higher one, the kernel is either
the later incarnation with a slow clock, or an abandoned one that has just come back into reach.

| Option | Why not, or why |
|---|---|
| Ask every member before beginning | It cannot wait for those that are away, and a first start of 600 kernels would make 360,000 connections |
| Take a higher number if no peer has been met yet | An incarnation that was left running behind a bad firewall would later end its successor |
| The same, within two minutes of the start | Fails whenever the peers are away for longer |
| Compare two spans: how long the peer has known the other, and how long ago this one began | Chosen. It is a proof, and uses no wall clock. |

The peer's span may be too short and ours must not be, so only the process that began the incarnation uses the rule. In
other cases the kernel is fenced as before, but stores the number that it heard, and `incarnation new` goes above it.
Numbers that cannot come from the clock get a random step, or two restores of one backup would share one.

All four tests in `crates/cli/tests/node/odd_machines.rs` fail on 0.3.0.
