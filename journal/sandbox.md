# Resetting a vat after every crank

## The problem

Linear memory must hold nothing from one crank to the next, also for a module that tries to make it. That is what
lets the vats of one module share an instance, and what makes a restart invisible. A swap is nine cranks and has about
125 µs of CPU in all, so a reset of 3 µs would be a fifth of the budget.

## Options

`journal/alternatives/reset` runs the real escrow, ledger and bench modules against a host that is only memory;
`options.patch` there switches the reset, in commit `7d02813`. The figures are µs, the median of three runs that each take the best of nine
rounds, on one core of a 32-core AMD EPYC VM that was compiling at the time. They include the trial's own host.

| Reset | Echo of 128 B, one crank | Swap, nine cranks | Echo of 64 KiB | Exact? |
|---|---|---|---|---|
| None (the floor) | 0.62 | 19.5 | 3.8 | no |
| The barrier, with no reset | 0.72 | 22.2 | 3.9 | no |
| **Barrier and cards** | **0.79** | **22.4** | **5.4** | yes |
| Copy 128 KiB back | 1.45 | 27.5 | 4.6 | only within 128 KiB |
| Compare 128 KiB, and copy the pages that differ | 2.01 | 32.8 | 5.5 | only within 128 KiB |
| A new instance for each crank | 56 | 492 | 145 | yes |

Cards cost 0.2 to 0.3 µs a crank over no reset at all, and most of that is the barrier, not the restoring. Copying
and comparing were given a kinder test than they deserve: a module linked with Rust's defaults has over 1 MiB of
memory, so they would need linker flags, and a crank with a 64 KiB message would still have to grow its memory.
A new instance here is wasmtime's on-demand allocator, with no copy-on-write image; an earlier trial of the pooling
allocator gave 12 to 30 µs, still far over the budget. Page protection was 59 µs in that trial, and was not built again.

## The barrier

The module is validated with one memory, and then rewritten to have a second, which its own code therefore cannot
name. Each store first sets one byte there for its 512 bytes of memory.

- **No addition.** The address and the store's constant offset are shifted apart, so the offset folds into the card
  store's own. The mark may then be one card early, so the reset restores 528 bytes past each run of cards.
- **Small copies take one mark.** Rust emits `memory.copy` for every struct move. Only a length over 512 fills cards.
- **What cannot be reset cheaply is refused at deploy:** table writes, segment drops and start functions. Rust emits
  none. The accepted features are a list, so that a new proposal's stores cannot slip past the barrier.
- **Most marks repeat one.** A mark before every store added 14% to a swap's time. The rewriter now follows which
  cards are marked on every path, by local and offset, and leaves those out. That wins back 3 to 6%. A test runs random
  code with every kind of branch, and compares memory with the original module's.

## Grown memory

WebAssembly cannot shrink a memory. Keeping the grown one and faking `memory.size` would let a crank learn, from
whether an access traps, what another vat's crank had done, and would make every later scan of the cards longer. So
an instance that grew is thrown away. That costs page faults in proportion to what the crank touched: an echo of
1 MiB takes 1.5 ms under every option above. To keep that rare, each module gets 1 MiB more than it asks for.

In a backlog of 1 MB calls every crank grows, and those faults were half of its time. So the sandbox maps memories itself.
The last one that grew, up to 32 MiB, is zeroed and closed, and the next instance gets its pages. What is closed still
traps, so nothing can be learnt from it. A short-lived thread gives the closed pages back after half a second to a second
without use, which an idle kernel could not do from its cranks. With both programs running at once on a busy machine,
`backlog --calls 1000 --bytes 1000000 --cuts 0` settled in 12.9 s against 26.4, in one run. Its peak was 307 MiB against 279.

## The allocator

A pure bump allocator is the obvious fit for a heap that lasts one crank, but a loop that allocates and frees would
run out of memory long before it ran out of fuel, and would dirty a new card on each turn. Power-of-two free lists on
top of the bump pointer fix both for a few instructions. Its empty state is all zeros, so setting it up takes two stores.

## A wrong guess

The first profile had 10.9% of the time in `memset`, for about 5 KB of zeros a crank. It was the fills of *no* bytes:
glibc's AVX-512 `memset` makes a masked store even then, and the first of them was at address 0, on a page that had
never been written. Skipping empty ranges took `memset` to 0.9%.

## Fuel

The rewriter counts fuel itself, at wasmtime's prices. With wasmtime's meter, each function's out-of-fuel path is a call
that returns, so even a small one saves registers, and the barrier's instructions were charged too: 47% more fuel.

Ours keeps the count in a global, and pays into it only where paths of different cost meet, round a loop, and on return.
Running out is a plain trap. It is exact on return, and a test holds it to wasmtime's count on random code. A crank that
aborts may leave up to 256 uncounted for each function on its stack. Paying before every call that owed over 32 was
4% slower, and no better than wasmtime's meter; as it is, it is [3 to 8% faster](crank-cost.md). Charging each function
its longest path would need fewer payments, but would overcharge a loop round a large `match` many times.

Bulk memory instructions cost one a byte, so a loop of `memory.fill` stops in time. The sandbox also charges for calls to
the host (100, and 1 a byte) and for grown memory. Traps other than `unreachable` come before the meter is paid, and are
reported as having used all their fuel. Otherwise a vat could hide its cost from the scheduler. The settlement vats burn
about 9 fuel a nanosecond.

## Compiling

The escrow takes about 380 ms to compile on one thread. Parallel compilation is off: it would leave a pool of threads in
each of 600 idle kernels. The cache's key was first a hash of the *rewritten* module, so that a change to the barrier
needed no version number that someone could forget. It now hashes the rewriter's source instead, so a hit needs no
rewriting: the escrow's first crank after a start waits 4 ms in place of 12, and the drill's 6 in place of 21. A lock
on each file makes one kernel compile while the others wait, for at most 10 s, since the one with the lock may have
been paused. The code is read into memory and checked before use, not mapped: that costs each kernel 0.7 MB a module,
and means that a file changed later cannot change running code.

A kernel that had compiled idled at 35 MiB, against 23 for one that found the code in the cache. A wasmtime engine keeps
its compiler's buffers for the next function, so each module is now compiled by an engine that is then dropped. With that
and the change of allocator, it idles at 26 to 27 MiB. The 4 MiB that remain are the compiler's own code, in shared pages.

## What did not help at first

With the reset out of the way, a swap spent 21.6 µs in the sandbox. Three ideas were built and timed with the same
trial (medians of three, on a busy machine, against 21.6):

| Change | Swap, µs |
|---|---|
| Copies of up to 32 bytes done in WebAssembly, so that they skip wasmtime's call into the host | 21.7 |
| Cranelift's inliner | 21.7 |
| No fuel at all, as the bound on any cheaper way to meter | 19.4 |

The first two gained nothing, and the third showed that a home-made meter could win a tenth at most. That tenth was
[worth having later](crank-cost.md). Short copies came back too, for 0 to 2%, as one function that replaces the checks
and the call at every copy.
