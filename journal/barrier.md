# The collector's barrier

## The problem

A trace describes a graph, then asks whether any of it has changed. Eighteen calls in ten files told it of changes.
With sixteen of them removed every scenario still passed, and one random seed in thousands failed. So nobody could say
which were needed, and new code could forget one unnoticed.

## What a trace must hear of

Take the nodes that a trace condemns, and suppose that some kernel later reaches one. Look at the first time that any
kernel does so after its own second pass. It got there from a root, from a node that was not condemned, or from a
stream entry.

- A hold by a root or another node is in the node's count. Either the description had it, and the node was not
  condemned, or the row changed afterwards. **So a trace must hear of every change to a row.**
- An entry that was sent before its sender described the node has been taken by the receiver's second pass; the stream
  positions in the facts check that. One that was sent after the sender's second pass contradicts "first". That leaves
  entries sent in between. **So a trace must hear of every reference that leaves.**

Nothing else matters. An arrival, a look-up or a crank can outlast its step only as a changed row or as an entry.

`Graph` owns the object and promise tables, lends them out only for reading, and calls the barrier in four methods.

| Former call | Now | Test in `scenarios/barrier.rs` that fails without it |
|---|---|---|
| Hold, release, emptying an object, setting an import adrift | `object_mut` | a root takes hold of one of its objects |
| Hold, release, a new decider, settling, emptying a promise | `promise_mut` | a root takes hold of one of its promises |
| Collecting a node | `remove_object`, `remove_promise` | `graph/tests.rs`, below |
| A call's target | `send` | a call to it sets out |
| A reference sent home, and an export's mention | `send` | a reference to it sets out for home; from home |
| A crank's target; a reference that comes home; finding an import, a stray or a passed promise | Removed: each is an arrival or a look-up | |
| A claim | Removed: it makes an export, which is a hold, or finds one and changes nothing | |
| Taking a suspended call out | Removed: the same step settles its result or gives that a new decider | |

Collecting a node is not needed for safety, since its last release was heard of. But a node that was let go before
the trace and waits its turn to be collected is described with no holds, and the verdict then named a promise that was
gone. The scenario of a suspect that counting frees showed that, until a change of scheduler moved its window. So a test
of the graph alone, with no timing in it, stands for that call.

**Wrong guess.** We expected to need a long search over timings for these tests. A kernel that does not answer holds
the first pass open for 5 s, and a one-way cut keeps a call in flight until all have described themselves. One story
then serves for five of them.

## One table for all traces

Each trace had its own table of watched nodes, and every hold and release looked in all of them: 300 look-ups at a hub
whose peers were all tracing. They now share one, which counts each node's changes.

## The oracle and retirements

Once any kernel had retired another, the simulator's oracle excused every broken reference, every call in doubt and
every split identity, anywhere and for ever. It now follows where each reference and promise can have travelled, and
excuses only what can have been to both sides of a retirement. `PeerRetired` for an object needs its holder to have
retired its home, and a retirement excuses no split identity at all. Over 12,000 seeds, of which about 700 retire a
peer, that uncovered no fault in the kernel.
