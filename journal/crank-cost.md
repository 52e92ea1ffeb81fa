# What a crank costs

## The problem

WebAssembly was 19% of a saturated kernel's thread in `bench settle`, and the sandbox around it 4%. Both profiles were
flat. The hope was that a swap asks the kernel for more than it needs, so that came first.

## What a swap asks for

| Crank | Times | Calls to the host | Writes, in bytes | Saves |
|---|---|---|---|---|
| `settle` | 1 | 15 | The settlement, 63 | 190 bytes, 5 references, a timer |
| deciding | 1 | 13 | The settlement | 204 bytes, 7 references |
| closing | 1 | 12 | The settlement | |
| `reserve` | 2 | 7 | The account, 29; the hold's row, 86; a new `Hold`, 32; the ledger, 70 | |
| `commit` | 2 | 9 | The account; the hold's row deleted; a statement line, 80; the `Hold`; the ledger | |
| `receipt` | 2 | 1 | The ledger | |

That is 74 calls: 24 to maps, 16 to look at a promise, 19 to check, read or write an object, and 6 sends.

**No row could go.** A repeated ID needs the first write of the settlement, `status` the other two. A hold's row must
outlive its reference and be listed. Three ideas were dropped on paper:

| Idea | Why not |
|---|---|
| Store records by position, without field names | A call suspended on old code must read what new code writes |
| Leave a committed `Hold` unwritten, and infer it | Two small writes a swap, for a trap in the code that users copy |
| Merge the calls that look at promises and classes | About a dozen warm calls. New imports would keep new modules off older kernels. |

So the example vats, the stored formats and the imports are as they were, and the same work was made cheaper.

## Measuring

`alternatives/crank-cost` records real cranks with the kernel's answers, and runs them again with no kernel. Variants
take turns in one process. The machine was a Zen 5 at a load of about 35, where a busy sibling core halves the speed,
so both the best and the median of 2,000 rounds are given. *Cold* empties the caches after every fourth crank.

| A swap's nine cranks, µs | Best | Median | Cold, median | Fuel |
|---|---|---|---|---|
| The modules of `7d02813`, rewritten and metered as they then were | 19.2 | 31.5 | 89 | 228,000 |
| The same modules, today's rewriter | 16.6 | 28.0 | 75 | 158,000 |
| **Today's modules** | **11.6** | **21.2** | **60** | **109,000** |
| With wasmtime's meter | 12.6 | 21.9 | 64 | |
| With no meter, as a bound | 11.0 | 19.8 | 55 | |
| With a mark before every store | 12.4 | 21.8 | 63 | |
| With `memory.copy` left to wasmtime | 11.9 | 21.2 | 62 | |
| With Cranelift's inliner, which doubles the time to compile | 11.3 | 21.6 | 65 | |

The continuation that a backlog runs went from 1.54 to 0.97 µs, and both cranks of a `bench pair` call from 2.64 to 1.58.

End to end, two builds of one kernel ran at the same time, one with the sandbox and modules of `7d02813`. Less fuel also
changes what the scheduler charges, and that is part of these figures.

| Figure | Old sandbox and modules | Today's |
|---|---|---|
| `settlements_per_core_s` | 6,340, 6,252, 5,955, 6,384 | 7,645, 7,523, 7,147, 7,229 |
| `pair`, thousand calls a second | 165, 181, 200, 197 | 223, 232, 244, 237 |
| `backlog --calls 1000000 --cuts 0`, `settle_s` | 9.6 | 6.6 |

## What changed

**A second decoder for the usual case.** Serde's map visitor reads each name, matches it, and keeps every field in an
`Option` until the end. But it also passes the field names as constants, and has a visitor for lists. The quick decoder
checks that the next name is the expected one and shows the struct as a list. On anything else it gives up, and the
careful one starts again and words the error. Two things could have made it wrong. Aliases are among the names, so it
insists that every name was asked for. A user's `Deserialize` may swallow an error, so misses are counted on the side.
With names written as constants too, this gave about 15%. The guess had been 25%.

**The SDK's own running.** The crank's state is a static, calls to the host are direct, the history is reused across a
tail call, and `memcmp` takes words: the one that Rust links takes a byte at a time. Each was a few percent.

**Link-time optimisation was silently off** for any vat that is also an `rlib`, as the drill's and the template's are.
The allocator's shims in a profile of the drill gave it away. It is worth 12 to 14% warm and 4% cold, and needs
`cargo rustc --crate-type cdylib`.

The meter, the barrier and loading are in [sandbox](sandbox.md).

## What did not help

| Change | A swap, against the build before it |
|---|---|
| `opt-level` 2, or `s` | 3 to 5% slower, and 10 to 15% |
| `simd128`; a higher inlining threshold | Within 1%; 2 to 5% faster warm and no faster cold, for a module a quarter larger |
| [A bump allocator](alternatives/crank-cost/bump-allocator.patch) for a crank's first 8 KiB | 4% less fuel and 3 to 5% more time; 3% faster for `pair` |
| The allocator inlined | 1 to 4% faster, for a module an eighth larger that compiles a quarter slower |

Fuel is a poor guide to time. A byte swap is some twenty instructions of WebAssembly and one of the processor's, while a
call, which is one, costs about 35 in frames and checks.

That left WebAssembly at 14% of the thread in `settle`, and 20 to 30% in `pair` and a backlog's drain. No function had a
fifth of that. Modules grew for the second decoder: the escrow to 285 KB from 269, the drill's to 661 from 506.

## A second round, for the resumed call

A drain of 300 peers spent 28% of the kernel's thread on resuming `Source::ask`. The aim was a third of that. It got a
fifth.

The trial above flatters a change, and where a variant happens to lie in memory moves it by 3%. So each figure *alone* is
the median of 8 or 12 processes, with the variants in a random order. For figures *in a kernel*, one build's
`Vm::run` changed to the next variant's sandbox and modules every 2,003 cranks, and timed each crank, the kernel's side
of its calls included. That ran `bench backlog --calls 1500000 --peers 100 --cuts 0` and `bench settle`. Two copies of one
variant agree within 2%. Calls that one variant saved were resumed by the others, and every answer was right.

| Time, against `495d660` | `ask`, alone | `ask`, in a kernel | Swap, alone | Swap, in a kernel |
|---|---|---|---|---|
| `495d660` | 1.1 µs | 1.2 to 1.7 µs | 13 to 19 µs | |
| Fewer allocations in the SDK | 0.82 | 0.84 | 0.92 | |
| And replies written in place | 0.77 | 0.80 to 0.83 | 0.91 | 0.92 to 0.95 |
| **And values decoded in place** | **0.78** | **0.81** | **0.88** | **0.91 to 0.94** |
| Fuel, before and after | 8,469; 6,600 | | 108,700; 96,500 | |

Alone, both cranks of a `bench pair` call take 0.89 of what they did.

**Allocations.** Arguments, records, captures and step results are encoded in 256 bytes on the stack, and move to the heap
only if they outgrow it. A replay reads its history where it was delivered. A loan of an object lives in the frame that
made it, the first 16 places of the trail are static, and a wait borrows its promises until it has to stop.

**Replies.** The sandbox counts a delivery or reply and then lays it out in the vat's memory, where it had built it in a
vector and copied that. The module takes it on its stack. The sandbox's half is worth 2 to 3%.

**Decoding.** The quick decoder and the careful one returned through one variable, so every value was built and then
copied, by wide loads of narrow stores that the processor cannot forward. Each now makes its own result, for 2%. Three
smaller things gave 2 to 3% together, though none could be measured alone: inlining a reference's codec, finding the heap
at the entry point, and freeing a buffer out of line.

Modules grew again, by 4 to 10%: the escrow to 300 KB, the drill's to 722.

### What did not help

| Change | Against the build before it |
|---|---|
| The meter keeps its differences in a local, and pays only at loops, calls and returns | Up to 2% alone. With no meter at all, 5 to 10%. |
| No check of the fuel at any payment, as a bound | 1 to 3% alone |
| The entry point marks the cards of the statics, so that no store to them has to | Nothing |
| Branch hints that move cold calls out of line | 163 taken jumps in place of 226, and 2% alone. In a kernel nothing for `ask`, and 1 to 2% for a swap. The SDK would have had to mark its cold functions. |
| Cards of 1 KiB, or 2 | The first gives 2 to 4% alone. Neither gives anything in a kernel. |
| Scanning the cards with AVX2, 256 at a time, in place of `memchr` | 2% alone, for code that is tied to one processor |
| Zeroing in pieces too short for `rep stosb` | 1% alone |
| The short copy made a leaf, by a tail call for long ones | Nothing: Cranelift still checks the stack |
| Room on the stack for a crank's new steps | Nothing |
| The allocator's size class worked out at each call site | Nothing |
| Numbers of one and two bytes read inline; long heads written without branches | Up to 6% and 3% slower alone |
| One check for room for a field's name and its number; short digests without a loop | Within 1% |
| No loop unrolling; `simd128`; Cranelift's inliner | 2% slower; within 1%; nothing for `ask` and 2 to 4% for a swap alone |
| Recording nothing after a method's last `await` | 6% for `ask` in a kernel, as a bound. Not built: a macro cannot see the waits in a helper, another macro or a future polled by hand. |

The wrong guess was the hints. A resumed `ask` runs through 31 KB of the module's code once, so straighter code looked
like the cure for a cold instruction cache.

## What is left

Single-stepped, a resumed `ask` is about 5,500 instructions in the module, down from 8,700, and 3,100 outside it, of which
the reset is 1,000. No function has a seventh of the module's. Nearly a third of those redo the first crank, to build, encode and
digest the payload that was sent. Skipping that would blind the check for divergence. Decoding the object's record,
encoding it and comparing the two are another third.

## Whether the tuning still pays

`cargo bench -p vatkeep-settlement -- 2`, with the variants sharing one core so that they meet the same noise, on five cores
of a loaded machine. `alternatives/crank-cost/switches.patch` switches the meter. For one decoder, `take_quickly` gives up at
once, and the careful one is no longer marked cold.

| A swap's nine cranks | µs | Against today | Escrow's module |
|---|---|---|---|
| Today | 30.7, 30.8, 27.8, 29.7, 30.2 | 1 | 659 KB |
| With only the careful decoder | 38.2, 38.5, 35.8, 37.6, 38.6 | 1.24 to 1.29 | 568 KB |
| With wasmtime's meter | 31.9, 31.2, 28.3, 30.2, 31.4 | 1.01 to 1.04 | |

**The second decoder stays.** It saves 8 µs a swap, about 5% of the kernels' threads. The libraries were not run again: the
best of them [was 1.4 times slower](vat-model.md) than the careful one.

**The meter no longer pays in speed:** under 1 µs a swap, or half a percent of the threads. It stays for another reason.
wasmtime's would run after the rewriter, and so charge for the write barrier too, which was 47% more fuel. A deployed vat
that is near its limit would begin to fail on a kernel's upgrade, and again whenever the barrier changed. Raising the limit
by a factor does not cure that, since the surcharge depends on how many stores the code makes.
