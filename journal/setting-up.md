# Setting up 600 members

## The problem

`cluster-peak.toml` with three copies could not be set up on 20 machines of 8 cores: "cannot connect `0.0`: the ledger has not answered". It deploys 30,000 vats, makes 11 million references, and connects 1.3 million pairs of an escrow and a ledger.

**The ledger was neither stuck nor cut off.** The limit was thought to be 10 s, and is 30. A core kernel takes 66,000 connections and half a million references each way, on one thread, and its 106 peers kept some 24,000 calls open there.
That is 5 s of work on an idle core. The thread shared 8 cores with 89 other copies, of whose threads 40 were ready and had no core. The drill took the first late answer for a refusal.

## Where the time went

Thirty kernels of the same shape, with three copies, on 8 cores of a busy machine:

| Phase | Seconds | CPU for each | What it was |
|---|---|---|---|
| Compiling the module, once | 6 | | Three threads, with the other cores idle |
| 1,500 deploys | 9 | 36 ms | The same 5 MB was copied five times, hashed twice and searched a dozen times. |
| 54,000 connections | 10 | 1.1 ms | A quarter of a millisecond at the escrow's kernel, nearly as much at the ledger's, and the rest among the copies |

The floor of a deploy is one crank and a few rows. That of a connection is one crank at the ledger and about ten rows, or some 50 µs.

## What changed

| Change | Gain |
|---|---|
| A deploy first offers the module's hash. A kernel that has that code loaded, as the last that it installed, needs no bytes. | With 20 kernels, the client's CPU fell from 8.0 to 1.9 s, and the hashing threads' from 4.7 to 3.1. With the next row, the kernels' own fell from 25.4 to 14.6. |
| A join no longer walks two empty maps. Such a walk reads the first row of the next map, however large. | Walks fell from about a quarter of a core kernel's thread to a seventh. |
| A party reads the acts of a page by their numbers, and so never walks off its log's end. | The three core kernels' threads took 5.0 and 4.9 s, against 5.7 and 5.8. |
| The drill gives `connect_all` up to 100 ledgers, of several kernels. | 17,000 rounds with the one directory in place of 53,000, by arithmetic |
| On several machines, kernels dial each other unless the proxy has something to apply. | One TCP connection, and no wake-up of the drill, where there were two and one |
| A repeat of `connect_all` waits for the answers that are owed. | A slow ledger is asked once, and keeps its place in its queue. |

Without the compiler, the set-up of 20 kernels took 30 s of CPU where it had taken 50.

**On 20 machines the file now sets up in 45 s,** unchanged and with three copies, and every invariant held. That is one run, of 1f3fad8a, which lacks the third row and has other work on the copies. The one machine that was profiled was half idle.

## What was not done

| Option | Why not |
|---|---|
| No limit in `connect_all` | An operator needs to hear which ledgers are down. |
| Count only the time in which the link is down | A stopped ledger behind a sound link would hold the call for ever. |
| Leave out the round that asks a mandate for its address | The escrow must know that a name is not another ledger's before it shows the mandate, and only a call by address tells the ledger who asks. |
| One message for all the ledgers of a kernel | Each still needs its crank, and a vat to deal the message out adds one more. |

**So a connection is only a little cheaper.** A core kernel's profile is flat: a quarter is the vat's own code, and a quarter its calls to the host. By the small runs, a core's thread still needs about 14 s at full size: 8 for connections to its ledgers, 2 for its own, and 4.5 for references.
