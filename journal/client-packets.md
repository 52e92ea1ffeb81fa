# What the Rust client spends on a call

**Problem.** `bench settle` shares four cores with its kernels. At 37,000 swaps a second its client took about 20 µs for each, which alone would rule out 136,000.

A profile gave 38% of that to the system. Tokio runs a task next that has just been woken, so the stream's writer sent a packet for nearly every request.

| Change | Effect, by profiles on a crowded machine |
|---|---|
| The writer yields once before it writes, and `settle` and `pay` use a thread for every four cores | The system's share fell from 38% to 15%, and the whole to about 12 µs. The two were not timed apart. |
| A token is written as hex with no allocation | It had been 2% |

The rest is flat: JSON, timers, and cache misses among 3,072 tasks. A lone call pays one more turn of the runtime.
