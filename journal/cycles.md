# Collecting cycles, and breaking promise deadlocks

## The problem

Counting never frees an escrow that holds a hold that holds the escrow. Two promises that wait on each other freeze
money. A collector for either must never free a live object or reject a promise that could settle, must survive cuts
and crashes, must cost almost nothing when there is no garbage, and must let a lying peer lose only what that peer
alone kept alive. The last requirement decided the design.

## Options

These were worked through on paper; only the last was built.

**Back tracing** (Maheshwari and Liskov) asks each holder whether it is reachable. It needs the holders of an object,
and we store only edges forwards. A reverse index is a second row for every stored reference, 12 million on a hub,
written on the hot path. It also has a hole with liars: a node that one branch of the trace has visited answers
"visited" to the others, so a liar can visit a live node first and swallow its answer.

**Trial deletion as a diffusing computation**: mark, spread liveness, confirm and sweep, each passed from kernel to
kernel. It needs no reverse edges and only existing links. But each phase must end everywhere before the next begins,
and a kernel learns that at second hand. One liar who says "done" early lets an honest kernel sweep before another
honest kernel's "live" has arrived. We found no fix short of as many rounds as the longest path.

**A tracer that asks everyone directly.** The suspect's kernel asks each kernel on the path for its part of the graph,
judges the whole itself, and empties only its own objects. Every statement about a hold comes from the kernel that has
it. A lying tracer can empty nothing but its own objects. Crashes need no care: a kernel that has forgotten the trace
says so, and its nodes become doubtful. The costs are that the tracer may dial kernels that it had no link to, and
learns the shape, though no contents, of what its own references reach.

The same messages and passes, with promises as nodes and waits as edges, find deadlocks. Only the judging differs.

## What makes it safe

All of the first pass comes before all of the second, so there is one moment at which every unchanged node was as
described. Three cases needed more than that.

- **An edge can vanish between being described and its end being described.** We first watched a node from when it
  was itself described. Then a stale edge from a dead object can be counted in place of a live hold. A node is watched
  from when an edge to it is first described.
- **References in flight.** An export counts as explained only if its last mention is no later than what the importer
  had taken, and the home has taken all that the importer had sent.
- **Two traces can acquit each other's suspects**, each believing that the other's is still rooted. So a suspect that
  leads to anything that changed stays a suspect.

## What makes it cheap

Every decrement to a nonzero count is a candidate in plain trial deletion, which would be every account at every call.
So each count also records how many of its holds come from roots, and a vat's root object and its maps count as roots.
Something with a root is never a suspect, and traces stop there. An object that holds only its own vat's root, as a
hold does, is on no cycle either. In the settlement example the only suspects are the escrow's imports of holds, and
they are gone long before their 5 s are up.

For promises, waiting only on one's own new calls makes a tree, so a cycle must have an edge to something older. Only
promises with such an edge are suspects. Six million ordinary awaited calls are never looked at.

**Wrong guess.** We took an import that gains a root to be harmless as a suspect, since it is acquitted on sight. On a
hub with 6 million of them, acquitting cost 21% of a core after setup. Gaining a root now acquits at once, and a batch
that finds nothing earns the long rest.

**Wrong guess.** Waiters were gone through in slow rounds, oldest first. Among 300,000 calls that rightly wait, a new
cycle was not rejected in 60 s. But the wait that closes a cycle is always a new one, so each new wait is now traced
once, at the short rest. That list is in memory, and the rounds hurry after a restart or when a missing peer returns.

**Wrong guess.** Asking everyone directly needs links that the cycle itself does not, so a promise cycle stayed while
an unrelated link was cut. Waits are now traced through the kernels that led there. A relay could forge the answers,
so they count only for promises reached through that relay, which it could hold up anyway. We thought that the same
argument failed for garbage; see below.

**Wrong guess.** Depth first suits a batch, since its limit then cuts off few whole cycles. But a small dead cycle
that pointed into 300,000 live objects spent every trace on those. A suspect that is tried alone now goes breadth first.

## One kernel, several routes

Two scenarios failed. On a square of kernels with both diagonals cut, a promise cycle that entered the far corner from
each side was never rejected. On a ring of six that reach only their neighbours, a garbage cycle was never collected,
and if the other links have been retired that is for good. The simulator had hidden the second by spreading each
retirement to all kernels before its last check.

A trace had one member for each kernel, so the first route to it won. Believing that route for promises that the other
one led to would let its relay forge a `Cycle`. Now a member is a kernel *and a route*, with its own session and its own
copy of the graph. A cycle closes at the tracer, so it is still a cycle when its middle is unrolled.

**Wrong guess.** We held that garbage could never be relayed, since a relay can deny an honest kernel's hold. That is so
for the route by which the trace went *forwards*. But liveness flows backwards, from holders. If the tracer's object is
held by D, and D's by C, then D can already kill the tracer's object by dropping it, so it gains nothing by forging C's
answer. The forward members now only find the seeds, and each export is explained by a member that was reached through
its home. On a ring that asks every kernel twice. The simulator no longer spreads retirements.

A relay that cannot pass a question on now says so. Otherwise each batch would wait 5 s for every kernel that is down.

## Cycles of any size

A cycle was kept if it had over 262,144 objects in one kernel. A scenario showed a second limit that no page stated:
500 objects with 2.5 million references between them overran the tracer's count of facts, and were kept too.

| Option | Verdict |
|---|---|
| Double the limit until the trace fits | A member can invent facts without end, so it could fill the tracer's memory. And a large *live* structure would be loaded whole each time that its head was let go |
| Fold each object with one holder into that holder | Constant memory for rings and trees, but not for a doubly linked list. It only moves the limit |
| Keep the graph in tables on disk | Bounded memory, but every node goes through the log and to three copies, and each use of any object must look itself up there |
| Mark what local roots reach, then describe all the rest | Built |

The first three were worked through on paper. The marks are a bit for each object, and need no barrier: a missed node is
just described. A stale mark could acquit a suspect wrongly, but not the one made by the last release, since any trace
that may acquit that one began marking after it.

That leaves how much to take from a peer. The tracer takes twice the most that it has ever had to say itself, which no
liar can raise past its own store. A peer with more to say suspects the objects that the trace came in by, so the job
moves to the kernel with the largest part.

Garbage and promises now have a tracer each, since reading a hub's every object must not use up a promise's 60 s.

A ring of a million, in the simulator: collected about 135 simulated seconds after it was let go, most of them rests
after the two smaller traces. The whole trace took 3.5 million facts and raised the process's peak by about 250 MiB.
Judging it was one step of 89 ms, against 22 ms at the old limit (one run, on a busy machine).

## A hub's standing references

A hub with 300 peers of 40,000 references each had 6 million suspects that did not fall, and spent 26% of its thread
answering its peers' traces, inside their streams. At 5,000 settlements a second its p99 was 8.8 s. There were four causes.

**Every stored import was a suspect**, unless a vat's root object held it directly.

| Option | Verdict |
|---|---|
| The home says on the wire that an object holds nothing | It can gain an edge later, so every importer would have to be told |
| Count the holds of anything that a root holds as rooted | Losing that root would have to rewrite all that it holds |
| A parent pointer in each row | A change to every stored object, for a hint |
| Remember the edges that the step has just made | Built |

Only a lost hold makes garbage. So what a step stores in something that a root holds is no suspect: if that root goes,
its holder becomes one, and leads there. The same argument the other way round clears an object that holds only what
roots hold. The hub now has no suspects after its set-up. References that are stored deeper are traced once.

**Wrong guess.** The first draft looked only at the step that stores the reference. But an import arrives a step earlier,
in a promise's value, and was suspected there. A promise that a waiting call holds now counts as a keeper too.

**A trace that cleared its suspects was taken to have found nothing**, and rested 300 times its cost. Clearing is
done once for each suspect, so it now earns no rest, and the scheduler's background share is its only limit. Only
undecided suspects earn one. New suspects are listed in memory and go first, newest first, so that a cycle does not wait
for a backlog.

**Wrong guess.** We gave the new suspects no rest at all. A live structure of 300,000 objects then had 256 batches each
explore 65,536 of them, and one scenario took 43 s in place of about 15. A batch that runs out of room now leaves the
rest of its flood to the slow rounds.

**Questions were answered in the stream.** They are now noted there, and worked on from the background share, 32 rows of
each in turn. We first meant to drop those that had waited past the tracer's 5 s, which under a flood of older peers
would waste nearly all the work. But the protocol already lets an answer be partial. A hub that is behind says "more" every
second or so, and the older tracer waits as long as it takes. Nothing changed on the wire.

**Describing an object looked for its exports in up to 300 tables**, and kept every row that it read. An object that
holds nothing is now described as a dead end, without its exports, and rows are read past the cache.

An audit had the same fault: each range of 1,024 rows was read in its peer's stream, so only eight pairs were compared
at once, and round trips set the pace. Reading a range later seemed to need a record of every change since its marker.
It needs none. A range that changed meanwhile only seems to differ, and is then listed in stream order, exactly. The
marker does have to be stored, or a restart between taking and echoing it would leave the peer waiting for ever.

## Left as it is

Judging a graph is one step, and a whole trace holds its graph in memory. A live structure of many objects has as many
suspects, and the slow round through them can keep garbage waiting for hours, if its one trace as a new suspect was
undecided or lost in a restart. A member that answers each question
just in time, and always has more to say, can hold up a tracer for as long. The collector's other figures are in
[performance](../docs/performance.md).
