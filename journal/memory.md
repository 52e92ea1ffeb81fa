# Huge pages, the allocator, and giving memory back

Profiles of `bench settle` showed 4 to 5% of the time in mimalloc's allocation path and about 2% in page faults. A
first run with transparent huge pages was 30% faster. But an idle kernel may take only 32 MiB and a busy one 256, and
with mimalloc's default of asking for huge pages a nearly idle kernel took 76 to 90 MiB. Could busy kernels have the gain
alone?

Every variant was built into one program and chosen by an environment variable; the code is in `alternatives/memory/`.

## Huge pages once busy, and purging later

A task watched the kernel thread's CPU time, and advised huge pages for the heap once it passed a seventh of a core.
mimalloc's *purge delay* is how long it keeps freed memory before returning it. One run on each of four quiet 8-core
machines:

| Variant | `bench settle`, per core-second | Mean | Peak MiB, about |
|---|---|---|---|
| Neither (purge after 1 s) | 3,829 / 3,794 / 3,422 / 3,265 | 3,578 | 182 |
| Purge after 10 s | 3,576 / 3,820 / 3,756 / 3,908 | 3,765 | 217 |
| Huge pages once busy | 4,803 / 3,642 / 3,533 / 3,474 | 3,863 | 204 |
| Both | 4,956 / 3,669 / 3,761 / 3,880 | 4,067 | 235 |

The gain from huge pages is one machine's. On the other three they changed nothing, so the first figure was luck in the
choice of machine. The longer delay is worth about 5%, and halves page faults (437,000 to 236,000 in a run of 8 s). But
on the 32-core machine it took the peak to 258 MiB alone and 277 MiB with huge pages. Neither was kept.

Collapsing pages from a side thread (`MADV_COLLAPSE`) should give huge pages with no waste, since it can pick ranges that
are already mostly resident. It never caught up. The heap swings by 50 MiB or more as checkpoints come and go, purging
splits the pages again, and a pass took up to 250 ms, with single calls of 10 to 28 ms (on a busy machine).

A system whose huge pages are set to `always` gives them regardless, and kernels there are larger. That is its owner's
choice, and is left alone.

## Another allocator

The guess was that mimalloc hands out cold holes in old pages, and that reusing the block freed last would miss the
cache less. Two rounds on each of two quiet machines, at a later commit:

| Allocator | `bench settle`, per core-second | Peak MiB | `bench pair`, thousand calls/s | Peak MiB |
|---|---|---|---|---|
| mimalloc | 5,643 / 5,188 / 6,163 / 5,405 | 177 to 194 | 116 / 177 / 200 / 166 | 97 to 116 |
| mimalloc behind a last-in, first-out cache | 6,495 / 5,924 / 4,986 / 5,969 | 189 to 204 | 190 / 155 / 133 / 197 | |
| glibc | 5,668 / 5,511 / 7,032 / 5,987 | 156 to 168 | 169 / 151 / 157 / 133 | 72 to 85 |
| jemalloc | 6,025 / 5,660 / 5,540 / 5,252 | 162 to 184 | 183 / 196 / 225 / 143 | 78 to 88 |
| mimalloc with huge pages and the 10 s delay | 5,640 / 7,043 / 5,693 / 5,936 | 239 to 261 | 154 / 160 / 159 / 232 | 143 to 170 |

No difference in speed stands out from the spread. An earlier run of this comparison used a stale build in which all four
were mimalloc, and on the busy machine they still differed by 15%, which is a fair warning about single runs. glibc and
jemalloc do take about 25 MiB less. mimalloc stayed at first, because the long runs had been made with it.

Then memory did become the limit: a backlog over 300 peers took 314 MiB against 256. mimalloc's purging also turned out to
stop cranks for 10 ms after each checkpoint. So the four were compared again, this time all running at once on a busy Zen 5,
so that they met the same noise.

| Allocator | `settle`, per core-second | Peak MiB | `backlog --calls 1200000`, `settle_s` | Peak MiB |
|---|---|---|---|---|
| mimalloc | 5,392 / 5,835 / 5,745 | 171 to 185 | 8.7 / 13.6 / 10.7 | 167 to 174 |
| mimalloc behind the cache | 5,697 / 6,447 / 5,974 | 180 to 198 | 9.2 / 11.9 / 11.9 | 181 to 197 |
| glibc | 4,975 / 5,784 / 5,668 | 131 to 160 | | |
| **jemalloc** | 6,030 / 5,936 / 5,833 | 147 to 154 | 8.3 / 13.0 / 11.7 | 136 to 138 |

Five more rounds of `settle` put jemalloc 1% ahead of mimalloc, so its speed is the same or a little better. It takes
30 MiB less, and it has a thread of its own for purging. It was chosen for those two. The price is that building needs `make`.

Huge pages were tried again in the same way, with purging off: 5,712 / 5,075 / 5,334 against 5,512 / 5,271 / 6,103, and
50 MiB more.

## Giving memory back

What the measurements did turn up is that an allocator purges only in the course of later allocations. A kernel that stops
working stays at its peak for good: 65.6 MiB after opening 200,000 accounts, where 23.1 were needed. For mimalloc we
wrote a task that watched the process's CPU time and forced a collection (`alternatives/memory/mimalloc-purging.rs`).
jemalloc's background thread does the same, and sleeps while nothing has been freed: an idle kernel
made no context switch in 10 s. It is told to take 1 s over it, not its usual 10: with a backlog of 1 MB messages the peak was
240 MiB against 269, at the same speed.

## Link-time optimisation

Thin LTO with one codegen unit first looked about 5% faster, in runs that differed by more than that. Run at the same time
as the plain build, five times, nothing was left of it:

| Build | `settle`, per core-second | Mean |
|---|---|---|
| Plain | 5,717 / 6,581 / 5,391 / 5,232 / 4,696 | 5,523 |
| One codegen unit for our own crates | 5,538 / 6,388 / 6,202 / 4,849 / 4,873 | 5,570 |
| Fat LTO and one codegen unit | 5,927 / 6,641 / 5,451 / 5,246 / 4,752 | 5,603 |

With LTO, building the workspace's tests from nothing takes 56 CPU-minutes, so the release profile leaves it off.

## An idle kernel, in 0.4.0

`VmRSS` of the kernels of `vatkeep up --example`, 6 s after it is ready, three runs on an idle machine, in MiB:

| | 0.3.0 | `3cd9801` |
|---|---|---|
| A kernel that found its module in the code cache | 22.1 to 22.3 | 28.4 to 28.9 |
| One that compiled it | 26.6 to 27.1 | **33.3 to 34.6** |
| Of either, anonymous | 5.9 to 6.5 | 10.4 to 11.6 |

The second row misses the limit of 32. The 5 MiB between the rows are the compiler's own code, which is mapped from the
program's file and shared by all kernels on a machine. Unmapping it after a compile would lower the figure and free
nothing, so it was not done. The anonymous part is what has grown, in part because the example modules have doubled.

## The peak was in the set-up

Five workloads missed their limits on memory, at 240 to 320 MiB, and batches were suspected. But a kernel of `bursts.toml` took 80 MiB under load, and had reached 284 before it.
Eight deploys of one module were open at once, and each read its native code from the cache and then copied it. Threads that want one module now take turns, and the peak of one run was 153 MiB.
The rest is probably those eight requests, of 4.8 MB each. The workloads' limits are this change's only test.
