# Code that wakes cold

## The problem

A settlement that shares no batch took 2.2 to 2.6 ms of kernels' threads, nearly nine tenths of it outside Linux, with stores in memory. In a full batch it takes 0.05.
The aim was to make that much cheaper. **It was missed:** the plain build gains about 6%.

## The floor

`callgrind` followed one kernel of three, at eight swaps a second. It slows the kernel, so slices end early and the loop turns more often than it would.

| For each settlement | Thousand instructions | Cache lines of code |
|---|---|---|
| The vats, in seven cranks | 220 | 5,800 |
| The sandbox and wasmtime, with 140 calls to the host | 45 | 500 |
| The kernel's crate | 320 | 5,000 |
| The event loop, `tokio` and clocks, in 24 turns | 220 | 1,000 |
| Copying and zeroing, where a string instruction counts for each byte | 130 | |
| All else: engine, links, TLS, gateway, log and allocator | 320 | 3,300 |
| All | 1,260 | 15,600, or 1 MB |

Warm, at two instructions a cycle, that is about 0.3 ms. So it runs six times slower than it could, and **the cost is in waking, not in the work.**
A chain of jumps through 3,000 lines took 8 µs warm on this machine, 120 µs after a sleep of 3 ms, and 300 after one of 30. Nine wake-ups of 4,000 to 5,000 lines each would be what was measured.
A quarter of the program's samples were in the first 16 bytes of a function.

No function has over 4% of the vats' time. There is under one page fault for a settlement, and resetting memory makes no system call.

## Method

The workload had eight members with ten vats each, at 150 settlements a second. All variants ran at once for the same 13 s, on a virtual Emerald Rapids whose 32 cores had a load of 60 to 300.
The figure is the CPU of kernels' threads, from `schedstat`. Two copies of one variant agreed within 2%. Each variant is the one change by itself, with one copy unless it says otherwise.

| Change | CPU, % | |
|---|---|---|
| **Direct calls** | −7, −7, −4, −5, −3; with three copies −5, and −7 of all threads | Kept |
| **No stack frame of 766 KB** in the event loop | Nothing | Kept, since followers also copied 50 KB several times at each step |
| **No encoding of empty news of URLs** at each turn | 2% of the instructions; not timed | Kept |
| One code-generation unit for the kernel's eleven crates | −4, −6, −1; with three copies −5 | It overlaps the first, and makes the kernel's crate five minutes of one core |
| **That, and a profile of these workloads** | **−23; with three copies −18, and −15 of all threads** | [Not the default](#what-stands-in-the-way) |
| [The linker puts hot functions together](alternatives/cold-code/ordered-functions.patch), by patterns with no hashes | −3, +3, −2, −3 | The link takes 35 s in place of 1 |
| [Prefetching](alternatives/cold-code/prefetch.c) the hottest 1,500, 4,000 or 8,000 lines after each sleep | −2, 0, −1 | |
| Huge pages for the vats' code | −1, 0 | |
| Huge pages for the heap | +2, 0 | 50 MiB more |
| jemalloc never trims a thread's cache | −3, −2; with three copies −3 | Up to 2 MiB more for each process. Trimming after each 4 MiB gained nothing. |
| glibc's copies without AVX-512 | 0 | |
| `wasm-opt -O2`, and `-Os` | +3, 0 | The module is 12% smaller, and its native code 3% |

**Direct calls.** With full RELRO, rustc calls every function outside a code-generation unit through the global offset table: 254 of the 415 calls in `VatStep::crank`. Each reads one more cold line, and is a jump that
the processor cannot follow early. `.cargo/config.toml` tells rustc that RELRO is partial, and the linker still makes it full. An install from Git or from packages does not read that file.

**The frame** was [an old fault](footprints.md#a-stack-frame-of-470-kb) that had come back by another way. A follower's recovery is now boxed.

Warm code gains nothing: `bench settle` made 11,800 and 11,400 swaps a core-second with both, beside 11,200 and 11,800 without.

Runs like `main.toml` were overloaded by the machine's other work, so **nothing here was shown for the busiest kernel.** Its profile is as flat: vats 28%, tables 14%, of which 6 are misses in their indexes, the vats' owner 11%, and copying 6%.
Fat LTO was given up after ten minutes of building. [It had gained nothing](memory.md#link-time-optimisation) warm, and every test program would pay for it.

## Wrong guesses

- That it was the TLB. The hot code is on about 1,400 pages, and the chain of jumps took half as long on huge ones. But no way of needing fewer pages gained over 3%.
- That samples show what can be saved. Probing the large frame had 2.5% of them, and without it the total did not move.
- That prefetching would overlap the misses. It took the chain of jumps from 118 µs to 48, but there the lines were together, and all of them were needed.

## What stands in the way

Only two things gain much: fewer wake-ups for a settlement, and a compiler that knows which branches are taken. `scripts/build-tuned` does the second, though its own training was not measured on this load.
A profile in the repository names each function by hashes of the compiler's version and of every dependency's features, so `-p vatkeep` and `--workspace` would each need their own.
It also names a private function by its code-generation unit, so with more than one unit any edit can lose much of a crate's profile, silently.

## Deploying

| Cost | Now |
|---|---|
| Each deploy searched the whole module for a dozen names: 7% of kernels' threads in a set-up | It skips the code section, which is 96% of the drill's module. Not timed again. |
| A copy that had led sent its modules on each new connection, and after each election, ahead of heartbeats and records | It offers the hash, and the other copy loads the code from its cache |
| Compiling the drill's module takes 15 s of CPU, once for a machine | As it was. A compiler takes half of the cores, since the kernel may be at its peak. |

With three kernels of three copies, the offers took a set-up from 72 MB on the loopback to 40. Twenty-five seconds in which one kernel lost power twice went from 28.3 MB to 6.8, of which about 6 are its ordinary traffic. Each is one run.
A copy with an earlier program does not answer an offer, and gets the module 5 s later.
