# Running many kernels on one machine

`up`, the demo, the drill, the benchmarks and the tests all start real processes through one crate, `vatkeep-local`.
Three things decided its shape.

## No process may outlive its parent

A drill that is killed while one of its kernels is paused must not leave 600 processes behind.

| Option | Paused children | Cost of one start, by the parent's memory: 0 / 256 MiB / 2 GiB |
|---|---|---|
| Each child exits when its stdin closes | never notice | not built |
| `PR_SET_PDEATHSIG`, set between fork and exec | killed | 0.25 / 12.7 / 75.6 ms |
| One watchdog that kills its process group when a pipe closes | killed | 0.12 / 0.19 / 0.14 ms |

Medians of 31, from `alternatives/parent-death-signal.rs`, with the machine busy (load 25 on 32 cores).

The death signal is the usual answer, and has two faults here. Running code before `exec` makes Rust fork instead of
using `posix_spawn`, and a fork copies the parent's page tables: a drill holding 2 GiB of history would stall for 76 ms
at each restart, when a generator that is 5 ms late voids the run. And the signal comes when the starting *thread* ends,
not the process; the same program shows a child killed that way. The watchdog is one line of `sh`, and its separate
group also keeps Ctrl-C away from the kernels, so `up` can stop them itself.

## Ports must stay ours while a kernel is down

Binding port 0 and passing the number on gives a port from the range that outgoing connections use. While a killed
kernel is down, any connection on the machine may take it. So ports come from 10240 to 32767, below Linux's default
range. Parallel tests still have to keep apart, and lock files would need a shared directory and an owner. A block of 64
TCP ports instead belongs to whoever has bound the UDP port with its first number, which the system releases on any exit.

Starting children from several threads has one more trap. Until a child has begun, it shares every open file, so a lock
that another thread closes in that moment stays held. A test that locked a directory twice failed 61 times in 150 for
this reason, and never once locks were released explicitly. For the same reason a port is probed without listening on it.

## A roster for each kernel is quadratic

A thousand rosters of a thousand members is a million entries to write and sync. All kernels share one file and one
cache of compiled modules. A kernel gets a roster of its own only when a caller routes one of its links elsewhere.
