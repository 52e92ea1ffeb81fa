# A single copy whose disk is full

## The problem

A kernel with a full disk refused its own clients, but took whatever its peers sent. A ledger's work all comes from peers. It
went on reserving until its log had no room, and then stopped, with the other legs of its settlements held elsewhere.

It should decline new work and finish what it has begun. But the kernel knows nothing of money, and a `reserve` and a `commit` are
both just calls.

| Option | Why not, or result |
|---|---|
| The sender marks calls that a continuation makes | It changes the protocol, earlier releases would mark nothing, and a vat that awaits anything before it reserves would be marked too. Not built. |
| A vat asks whether space is low | Every deployed ledger would have to be rewritten first, and the default would be unsafe. Not built. |
| Stop reading from peers | Streams are in order, so the commits wait behind the reserves. |
| **Run the crank, and decline it if it only adds** | Chosen. A crank is a draft, so this costs nothing to undo. A commit removes its hold, and a reserve removes nothing. |

The rule can be wrong both ways. A call that finishes something without removing anything is declined as backpressure, and its
sender must repeat it. One that removes a row and adds ten is let through. Neither gives a wrong answer.

## Three things that we got wrong

**Declining is not free.** Each declined call logs its answer. Checkpoints came only every 32 MiB of log, which a log that cannot
grow never reaches. While space is low they now come every 32 KiB.

**The log ate the reserve.** With both changes the test still failed. A trace showed the reserve of a small store, 1 MiB, released
because the next segment did not fit, and then given to that very segment, so that no checkpoint could ever be written. Segments no
longer grow while space is short, and the reserve has 3 MiB more.

**Calls between local vats are not new work.** The first version judged every call. The independent check found a method that had
begun, sent itself a resolver, and had its promise abandoned. New work comes only from clients and peers, so only those are judged.

The faulty disk that the drills use refuses all growth, even into space that the store has just freed, so it could never have shown the
reserve working. It now has a second mode that gives such space back.
