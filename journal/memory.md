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
jemalloc do take about 25 MiB less. mimalloc stays because the long runs were made with it and it behaves the same under
any C library; glibc is the first thing to try if memory becomes the limit.

## Giving memory back

What the measurements did turn up is that mimalloc purges only in the course of later allocations. A kernel that stops
working stays at its peak for good. The kernel thread now forces a collection once the process has used under 1% of a
core for 4 s, if it has worked since the last one. An idle kernel sets no timer for this.

| Anonymous memory, MiB, once idle | Before | After |
|---|---|---|
| After opening 200,000 accounts | 65.6 | 23.1 |
| After compiling two modules | 18.4 | 14.9 |
| With both modules found in the cache | 7.3 | 5.5 |

The program's own pages add 15 to 21 MiB to the resident size, and all the kernels on a machine share them. Counting
those, the one kernel that compiles a module for the others still idles at about 36 MiB, over the 32.

## Link-time optimisation

Thin LTO with one codegen unit was about 5% faster. With it, building the workspace's tests from nothing took 56
CPU-minutes, which is half an hour on two cores before any test runs, so the release profile leaves it off. To have it:
`CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 cargo build --release`.
