# What we took from other systems, and what we did not

## The problem

A settlement network needs four things at once: a message that was saved arrives exactly once; a promise settles;
an object has one identity by any route; and garbage goes away. The starting survey read SwingSet, ocap-kernel,
OCapN and Cap'n Proto from their sources or specifications, and Ken from its abstract. We did not repeat that
reading. None of them has all four.

| System | Delivery | Through a third kernel | Cycles | Full queue | Measured in the survey |
|---|---|---|---|---|---|
| SwingSet | durable, once | proxied: a second identity | leak | no limit seen | 98 round trips/s |
| ocap-kernel | durable, one SQLite commit a crank; gives up after about 40 s | proxied | leak | refuses at 200 | 196 deliveries/s |
| Waterken, Ken | durable, once | direct, by secret URL | nothing is collected | | |
| OCapN | within one session | signed handoff, as a promise | leak | left to the transport | |
| Cap'n Proto | within one connection | proxied, or level 3 | leak | a window that can deadlock | 139,600 calls/s |

The durable ones are a thousand times too slow for a backlog of 8 million entries to drain in 60 s. The fast one
breaks every reference when a connection drops.

## Taken

- **Ken's rule: output waits for the checkpoint.** It is our one gate. It makes a crash look like a delay, so
  nothing else in the protocol has to think about crashes.
- **SwingSet's guard on drops**: a drop carries how much of the stream its sender had seen. It needs no count that
  a retransmission could apply twice.
- **Cap'n Proto's questions and answers**, and its embargo for order across a resolution.
- **Waterken's names**: knowing an unguessable tag is the authority. That makes handoff direct, with no signatures
  and no round trip before first use.

## Changed

- **Cap'n Proto sends `Finish` for every call.** We send it only when the result is an object. A late call to a
  promise that resolved to data is `BadTarget` whether or not the decider remembers why, so it forgets at once. A
  call that returns data then costs its receiver no table row and its stream no second entry. The price is that a
  pipelined call's error does not repeat the reason that its target was rejected; the caller has that already.
- **The starting design retired settled promises by stream position, with a flush when the pair went idle.** That
  needs a second row for each call, ordered by position, and a timer. `Finish` needs neither, and is numbered in
  the same commit that takes the resolution.
- **Cap'n Proto's `Disembargo` is a message type with its own routing.** Ours is an ordinary call with an empty
  method name. It is forwarded, queued, rejected and made durable by the code that does so for every call, so it
  cannot take a different path from the calls that it follows. Three places had to learn never to refuse one.
- **The starting design released a handoff's pin on the acknowledgement of the claim.** We answer the claim in the
  stream. A refusal needs an answer anyway, and then one mechanism serves both. The bounded model that checked the
  table rules passes with either.
- **Drops are not batched into a list.** The model shows that numbering a drop later than it is stamped loses
  objects. Each drop is its own entry, and the outbox chunk is the batch: the saving would have been two bytes a drop.
- **A passed promise gets a fresh number in each message**, where SwingSet keeps a table of them. Promises need no
  identity. Settled promises that hold each other would then be sent for ever, so one message's closure shares
  numbers until a `Forget`.
- **No undo log.** ocap-kernel's faults with savepoints (a frame or command undone along with an aborted crank) come
  from writing first and undoing later. Our crank writes to a draft, so that kind of fault has nowhere to live.

## Refused

- **Giving up after a retry limit** (ocap-kernel). It turns a long cut into lost resolutions.
- **Timing out an imported promise.** The decider may still fulfil it, and the money would move twice.
- **Proxying through the kernel that passed a reference.** It gives a second identity, and ties the reference to
  that kernel's life.
- **Back tracing** (Maheshwari and Liskov) for cycles; see [cycles](cycles.md).

Each fault that the survey found in those systems is a named scenario in `lab/sim/tests/scenarios`.
