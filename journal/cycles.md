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
so they count only for promises reached through that relay, which it could hold up anyway. The same argument fails
for garbage: a relay could deny an honest kernel's hold.

**Wrong guess.** Depth first suits a batch, since its limit then cuts off few whole cycles. But a small dead cycle
that pointed into 300,000 live objects spent every trace on those. A suspect that is tried alone now goes breadth first.

## Left as it is

A garbage cycle with more than 262,144 objects in one kernel is never collected, nor is one on which no kernel
can reach all the others. Judging a graph is one step, so a
trace near that limit pauses the kernel. The figures are in [performance](../docs/performance.md).
