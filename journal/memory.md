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
