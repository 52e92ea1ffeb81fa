# Fetching rows before they are needed

## The problem

`bench settle` missed 8,000 swaps a core-second on the slower machines, and its profile had been called flat. It is flat by
*function*. Counted by *instruction*, over a quarter of all CPU time sat on a few dozen loads: the first touch of a row, of
the ring entry that leads to it, or of its body. Each cost about 130 ns, and each had to end before the next could begin:
a resolution finds its promise, which names a call, which names other promises, whose values name objects.

These rows are not cold by nature. An earlier step used them, one round trip before, and a thousand other swaps have been
through the cache since.

## Measuring

Two programs run side by side still differed by up to 25% from round to round, by which cores each got. So the variants were
built into one kernel, which went through them in turn, 170 ms each, and recorded its thread's CPU time for each crank
(`alternatives/footprints/`). That has a standard error of about 1% after 25 s, on a busy machine.

## Options

| Option | Result |
|---|---|
| Admit fewer calls, so that less is in flight | 300, 768 and 3,072 in flight gave 6,000, 6,400 and 7,100 swaps a core-second. What the cache gains, smaller batches lose. |
| Decode entries ahead, and follow each chain of rows a stage at a time | Not built. It needs a second walk for every kind of entry, and cannot know which keys of its maps a vat will ask for. |
| **Keep each step's addresses under the IDs that it drew, and fetch them all when the next entry names one** | Below |

A footprint knows nothing of what a row is. So it covers the escrow's record of the settlement, and the ledger's account
and hold, as well as the kernel's own rows. An address that is out of date costs a wasted fetch and nothing else.

| Change, each on top of the one before | The kernel thread's CPU for each crank |
|---|---|
| Footprints, with room for 65,536 addresses | −5.0% |
| Sealing fetches rows eight ahead, and an insert fetches the next free place | −4.5% more |
| Room for four times as many | −4.3% more |
| Joining a step's footprint to that of the step it follows | +0.6%; not kept |
| Looking three entries ahead, or fetching two ahead | +0.4%, and −0.9%; not kept |
| Batches of 4 ms and slices of 0.3 ms while clients are a crowd (all threads' CPU, standard error 2.2) | −7%. Not kept: a hub at peak can count as a crowd, and its wait matters more. |

The first ring was too small: a swap leaves about a hundred addresses, and a thousand swaps were in flight. It now holds 131,072,
and with its index takes 1.25 MiB once it has been used. In a backlog's drain, where rows come from the store and nothing is recent, the switches showed
a cost of under 2%, and a profile later suggested 6% of the native code. So a source with a long queue leaves no prints ([at first, any peer that was catching up](thread-cost.md)). Side by side with
`495d660`, a drain of 1.5 million calls took 0.92 of the time before that, and 0.89 and 0.90 after.

The second row had been tried [before](kernel-tables.md#graves-and-a-ring-by-serial-number), and dropped because no gain showed
from outside. The gain was there, and the method could not see it.

## A stack frame of 470 KB

The same count by instruction showed 1.4% of a draining kernel's thread on one loop, in the function that takes each turn's
inputs. Booting a kernel had been inlined into it, with several copies of the kernel on the stack, and so every turn of the event loop
probed 118 pages. No other function on a hot path has a frame of over a page or two.

## Letting the compiler use a profile

| Build, run beside the plain one at `495d660` | Swaps a core-second | Time to drain a million calls |
|---|---|---|
| Fat LTO, one codegen unit | | −2% |
| Higher inlining thresholds | | −3% |
| Optimised by a profile of these two benchmarks | +13%, +14% | −21%, −13%, −11% |

Each figure is the mean of three or four rounds. A profile is the only compiler setting that has ever shown a gain here. It names
functions by hashes that change with the compiler's version and the set of features, so one kept in the repository would
silently do nothing for most people. `scripts/build-tuned` makes its own instead, on other sizes than the benchmarks' defaults.
Its build gained 8% over one with frame pointers, so less than the table's, which was trained on the very work that it was timed on.
Targets are still judged on the plain build.
