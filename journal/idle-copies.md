# What an idle copy costs

**Problem.** An idle copy took 0.585% of a core, in 51 wake-ups a second. Nearly all of that is the waking, at about 0.1 ms each.

| Thread | Before | After |
|---|---|---|
| The clock | 0.255%, 18 wake-ups | 0.089%, 6 |
| Reading the others' messages | 0.172%, 18 | 0.102%, 12.5 |
| Fetching revocations and operators' keys, over new TLS connections every 5 s | 0.129%, 12 | The same |
| All | 0.585%, 51 | 0.330%, 35 |

After 2 s of quiet, heartbeats go every 250 ms in place of 100, and reports every 750 in place of 500. That is 24 messages a second among three copies, in place of 52.
The ticks between are slept through, and made up at the next step, so no timeout changed.

- A heartbeat every 400 ms would come close to a fifth of the packets, but a stall of 150 ms would then cause an election. It was not built.
- Sleeping until the lease ends would make a follower that was paused give up its leader at once. So it is awake for the last 200 ms.
- The first version forgot, in each tick that was made up, which step the kernel was in. It would never have seen an idle leader's kernel stick.

**Missed:** the target of a fifth. The next step is to put a digest of those two lists in the reports, and dial only when it differs.

## What copies add under load

`bench settle --copies 3` with stores in memory, in samples for each of the three kernels: the leader's kernel 5,000; each follower's replay 650; each copy's checkpoints about 450; messages and syncs about 2,800 in all.
The last is a flat profile of system calls and wake-ups, so only fewer groups would cut it. The two before it go with the rows that are logged. Nothing was changed for either.
