# Taking back the CPU that rounds cost

## The problem

With [vats on several cores](cores.md), `main.toml` had a p99 of 17 to 21 ms against its limit of 15, and took 228 to 251 s of CPU where 0.5.0 took 170.
**It still fails, at 15.7 and 17.5 ms, with 175 and 186 s.** The aims of 7 ms and 57 s are far off.

## Method

As in [spacing](spacing.md), all kernels changed variant each 2 s of one run, on a 32-core virtual machine. `alternatives/crew-size/` has the script. `first.patch` applies to 070aee0b, and
`second.patch` to f4d47905. Slots of one variant differed by up to 2 ms at the p99. In the first trial the host was short of CPU for half the time, and slots that show it are left out.
The two whole runs above were at f4d47905, so they had the longer wait for a busy log that was then taken out.

## Where it went

The guess was that quiet kernels woke helpers that they did not need. All their helpers together took under a third of a core. **Three whole cores were the busiest kernel's helpers, spinning.**

That thread is about 80% busy whatever help it has, since its batches shrink to fill it. Each burst over 85% added a helper, and only 100 ms under 75% removed one. So the crew grew
past six, where it stays awake between rounds and slices are four times as long. A second helper now needs 94%, and goes under 85%. One helper stays awake if the thread is over 70%.

| First trial: the crew | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| As it was, in a whole run | 11.6 | 18.2 | 1,378 |
| With slices of the usual length | 10.3 | 16.2 | 1,330 |
| Never awake between rounds | 13.2, 11.5 | 25.4, 20.0 | 1,122, 952 |
| One helper, who sleeps | 11.7 | 18.8 | 971 |
| One helper who stays awake, at every kernel that has any | 10.4 | 15.5 | 1,187 |

| First trial: the batch, with up to two helpers who sleep | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| Up to four last looks at the sockets, as it was | 11.8, 10.2 | 19.7, 17.3 | 987, 932 |
| **One** | 10.8, 10.3 | 16.8, 15.5 | 998, 959 |
| None | 11.8, 11.2 | 17.2, 16.4 | 1,019, 1,004 |
| A batch waits 3 ms for a busy log, not 1 | 11.0, 10.2 | 17.8, 16.2 | 961, 917 |
| Slices of 80 µs | 11.7, 11.1 | 21.4, 17.3 | 1,060, 1,016 |
| Syncs and sockets apart from 45% | 11.8, 11.2 | 18.6, 18.6 | 1,072, 1,043 |
| From 80% | 12.5, 11.2 | 19.9, 18.0 | 979, 935 |

| Second trial, with one look and the wait of 3 ms | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| The old rule for the crew | 11.0, 10.8 | 15.8, 16.4 | 1,442, 1,383 |
| **The new rule** | 11.4, 12.1, 11.1, 11.0 | 16.7, 17.8, 15.8, 16.6 | 1,116, 1,222, 1,082, 1,115 |
| And a wait of 1 ms again | 11.0, 10.7 | 16.2, 16.3 | 1,107, 1,315 |
| And two helpers | 11.4, 11.0 | 16.5, 15.8 | 1,234, 1,204 |
| And a helper called for half as much work | 11.3, 11.0 | 17.2, 16.9 | 1,141, 1,117 |
| And groups 0.5 ms apart, not 1 | 10.1, 10.0 | 15.5, 15.9 | 1,163, 1,170 |
| That, and no last look at a kernel with help | 10.3, 9.8 | 15.3, 15.2 | 1,216, 1,187 |

The slots of 1,222 and 1,315 µs followed the old rule's, and began with its crew. So by itself the new rule takes a fifth off the CPU and nothing off the wait, and the single look takes about 2 ms off the p99.
The longer wait did not gain twice. Closer groups take 1 ms off the median, but two whole runs had p99s of 16.3 and 16.6 ms for 200 s of CPU, so the gap stays. The last row is the next to try in whole runs.

In two runs each of `bench hub --cores 8 --references 400`, the new rule held 22,300 and 24,200 swaps a second, and the old 20,400 and 27,000. All four took 261 to 268 µs a swap.

## The thread itself

The sampled lines of code alone come to over 550 KB: 330 of the program, 205 of the vats and 60 of Linux. Two fifths were sampled once, so there are many more, and a core's own cache is 1 MiB. That is probably
why a crank is cold even at the busiest kernel. These shares of kernels' threads are from one profile of each build, of four kernels on a crowded machine. Each change is read from its own functions.

| Change | Before | After |
|---|---|---|
| A table's index is whole until it has 7,168 entries. The maps' shards had 8,192 small ones. | 6.3% | 5.3% |
| Fuel is checked only at loops, at returns and after 512 units. A payment with no check is 8 bytes of code, not 29. | 21.7% | 21.4% |
| A key is no longer remembered as absent once it has a row | 1.8% | 1.8% |
| Arguments are spelt with fewer copies, and waiters' URLs are compared as numbers | 1.0% | 0.9% |

Only the first is clearly more than noise. The meter was about a quarter of the ledger's native code, and far more was expected of it. No count of cranks, fuel, look-ups or rows changed.

| Not kept | Why |
|---|---|
| Huge pages for the vats' code, the program's, or the heap | A cold read takes 170 to 250 ns in place of 280 to 400. But among 15 quiet kernels none alone gained over the noise. All three gained about 8%, and nothing at busier ones, for twice the memory. |
| Branch hints, to move vats' panics out of line | Not built. Wasmtime leaves them off until they have been fuzzed. |
| Mapping the code cache, so that kernels on a box share it | Not built. A changed file would change running code, and a volume may forbid it. |

## Setting up

About half of `setup_s` was one thread compiling a module of 3.4 MB. A pool had been ruled out since it would stay in idle kernels, but the compiler has since moved to a child process.
It now has up to eight threads. They share its limit on memory, so a child that fails but not for time is run again with one, and whether a module fits does not depend on the cores.
A module that is in the code cache is no longer validated again. The lab's kernels had compiled in their own process, unlike the shipped program, and no longer do.

Together these took `setup_s` from 9 to between 4.3 and 5.6 in 14 runs of 15, and 8.3 in the other, on a starved host. They were not timed apart.
