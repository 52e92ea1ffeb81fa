# What a batch's crank costs

## The problem

The escrow and the ledger now do many tries in one crank. The kernel had been tuned for cranks with a handful of writes.

## Measuring

`cargo bench -p vatkeep-settlement -- 2 32`, and `-- 2 1`, under `callgrind`, on the first batching escrow and ledger. Each figure is a run of 384 swaps less one of 64.
The modules' instructions are named by the sandbox's perf map. The host's include the test kit's client and disk, and a `memset` counts one for each byte. The machine was too busy for times.

| Instructions a swap | 32 together | Alone |
|---|---|---|
| In the modules, before | 142,900 | 250,700 |
| After | 131,100 | 227,300 |
| In the host, before | 237,500 | 660,700 |
| After | 200,300 | 655,900 |

The changes were built together, so each one's gain is that of its own functions.

| Change | 32 together | Alone |
|---|---|---|
| A draft finds its writes by hash. Past 16 it had put each in a B-tree, and searched that at every read. A walk sorts only its own map's. | About 32,000 | |
| A write keeps the place of the row that it replaces, and one with no references skips its owner | 2,700 in look-ups | 1,400 |
| Fewer calls to the host: `now`, `Moment::now` and `incarnation` are asked once in a crank | 79 calls to 60 | 177 to 156 |
| The allocator tests a block's bit in place, and stops following blocks once the method has stopped | 5,500 | 12,000 |
| The rest in the modules: those three calls, a record read where the sandbox wrote it, and a `Map` that is one word | 6,300 | 11,400 |

Inlining the hash of a map's key then took the host from 200,300 to 193,100, and alone from 655,900 to 650,200.

The guess was that the SDK's codec and checks would lead. In a batch, a third of the modules' instructions pack and unpack the examples' own rows, and a sixth allocate and copy.

## A lone swap is dearer than before batches

One build of the kernel ran the modules from before batches, and those with batches and recovery. The times are one run each, side by side on a busy machine.

| A lone swap | Before | With batches |
|---|---|---|
| Instructions in the modules | 139,300 | 236,100 |
| In the host | 706,300 | 651,300 |
| The escrow's three cranks, µs | 44 | 71 |
| The ledgers' four | 25 | 32 |

The profile is flat. The allocator leads with an eighth, at about 50 instructions a call, so the cure is fewer allocations. Reading and writing the roots is under a tenth, which bounds what reading single fields could gain.
The escrow waits at the start of a tail call, so it replays no step, and a callback in place of a wait was not built.

## The first long crank

By the code, a crank that passed 2 million fuel went aside, where each call to the host is two hand-offs. It came back only when it had ended, or had taken a second. The escrow passed that fuel at about 60 tries.
A test of the kernel shows the detour; the second itself was not timed.

| Option | Verdict |
|---|---|
| A longer trial for every method | Each runaway loop would hold the thread twenty times as long |
| Give up sooner aside | A crank that looks up rows until its fuel ends would then hold the thread at every call |
| Calls to the host earn fuel during the trial | Wastes nothing, but every `Vm` would have to do it |
| **A second trial, of 40 million, for a crank that asked once for each 32,000** | Wastes 2 million once for each method. An endless batch holds the thread once, and then stays aside. |

A long batch that failed only because a cold row looked absent had also counted as a runaway, and sent its method aside.

## Cold rows

A cold row looks absent, so a batch that goes on past an absent entry finds all its misses in one run. One that stops there is run again for each.
Only the vat knows its keys, so `Map::prefetch` names them. The run then ends at its next read, and not at the prefetch, so that the keys of several maps share one wait.
A test has 400 cold rows. The ledger's reserves go on past an absent account, but its ends stop at each, and do not yet prefetch. The cost of a leg on a ledger of 100 million accounts has not been measured again. The kernel's thread still reads and checks each page that the system has cached.
