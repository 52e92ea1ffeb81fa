# What one unbatched settlement costs

A swap with two remote ledgers visits its escrow three times and each ledger twice. These are counts for each swap, by `perf stat` on the kernels, with three of them at 50 swaps a second and no proxy.
Each is one run on a crowded machine, where times meant nothing. The floor is for seven groups that share nothing. Here about one in seven is shared.

| | Floor, one copy | 0.7.0 | After its fixes | Those, with three copies |
|---|---|---|---|---|
| `fdatasync` | 14 | 13.1 | 12.1 | 19.1 |
| Writes to files | 21 | 19.7 | 18.2 | 38.3 |
| Requests to the disk | 35 | 30.2 | 28.4 | 33.4 |
| Packets sent | 8, and the reply | 10.0 | 9.8 | 48.1 |
| `epoll_wait` | 9 | 52.9 | 51.5 | 98.8 |
| `futex` | 0 | 10.0 | 10.9 | 41.3 |
| All system calls | About 70 | 142 | 139 | 346 |
| Wake-ups | About 40 | 62 | 63 | 143 |

A settlement has only four entries for each ledger, and no `Finish`. So groups, entries and packets are near their floor, and most wake-ups are the disk's.
The counts show nothing that the fixes after 0.7.0 added, so the lone swap's 4 and 5 ms were probably noise: six later runs had 4.2 to 5.8 ms.

With stores in memory the profile is flat, and all of it runs cold: Linux 28%, the kernel's crate about 18%, `tokio` 7%, vats 6%. No function of ours has 1%.

## Changed

**Short work finishes before the seal.** A cold crank outlasts the slice of 200 µs. The batch was then sealed with work left, so its sync went to another thread, and the rest took a second sync.
Such work now has as long as a sync takes, up to 1 ms. Twenty kernels at 150 swaps a second, in two runs each:

| For each swap | Before | After |
|---|---|---|
| `futex` | 9.4, 7.7 | 4.6, 1.2 |
| Wake-ups | 62, 66 | 53, 54 |
| System calls | 153, 161 | 139, 139 |
| Packets sent | 11.8, 11.6 | 11.1, 10.9 |

**A link that carries little is timed every 20 s,** where it was each second. That is the last row's gain. A lone message now takes its own packet and an acknowledgement.

## Not built

| | Why |
|---|---|
| No [second sync](bugs/last-write-vanished-with-its-echo.md) | It is 7 ms of `main.toml`'s p99, but it is what reports a disk that lost one sync. Without giving that up, one copy will not reach 15 ms here. |
| The echo in `state`, written beside the group | It would save one write of three. But two damaged places could then hide a loss, where it now takes three. |
| Fewer looks at the sockets | About 40 of the calls return at once. By the profile they are under 4% of the CPU. |
| A hub's socket threads rest with its kernel | They wake for each packet, which is about a tenth of its CPU at 12,000 swaps a second. That does not limit its rate. |
