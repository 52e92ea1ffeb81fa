# Vats in TypeScript

Comparable systems take TypeScript, and Vatkeep took only Rust. A trial ran QuickJS in the sandbox and settled 58,000 times through ten
crashes. But it let eight of an author's mistakes pass in silence, took 6.1 MiB for each module, and a full outbox of its calls took 82 to 97 s.

Times below are from a 32-core machine at a load of 30 to 85, where the same run varied over twofold. Fuel and sizes are exact.

## Where the top level runs

| Option | Verdict |
|---|---|
| The command takes a snapshot, as in the trial | It must compile the engine too, 1.7 s for each deploy, or keep a cache of native code of its own |
| The sandbox runs it at each load | Chosen. The module is the engine and a section, so sharing compiled code is a cut at that section. A deploy takes 0.03 to 0.07 s. The price is a limit on the top level's fuel that can never be lowered. |

Every module still has its whole engine, so a suspended call replays on the one that began it with no work by the kernel.

## The parser

oxc took 188 CPU-seconds to compile, optimised, for WebAssembly. Unoptimised, and with `textwrap` held at 0.16.2 to keep ICU out, it still builds a vat in
milliseconds. It pins `allocator-api2`, which wasmtime shares. The trial's swc stripper was not timed, and tree-sitter not built. The eraser is our own, since oxc's transformer prints the
code afresh and so loses its lines.

There is no type checker without Node.js, so types are read from their syntax. A call's result needs one too: 5n and 5 are the same CBOR, and `5 === 5n` is
false. So a reference remembers the types that it came by, and a call of a method that none declares traps before it is sent.

## Cost

The trial's SDK was JavaScript proxies. References, records, promises and the history are now Rust within the engine.

| Fuel | The trial, with no checks | Now |
|---|---|---|
| A counter's crank | 74,000 | 19,000 |
| A call with one await, two cranks | 401,000 | 98,000 |

| Change, by itself | Result |
|---|---|
| `-Os` for the C | 1.28 MB to 0.96 MB, 8% more fuel than above, and no difference in time that could be seen. Kept. |
| Filling the heap's holes after loading, so that a crank's blocks lie together | 7% less fuel for an awaited call, but about 10 MiB more for fifty modules. Replaced by keeping one block of each size, whose own gain was not measured. |
| Images share the engine's constants, and leave out its stack | With the line above undone, fifty modules went from about 110 MiB to 88–97 |
| A crank that runs aside keeps its instance | Not measured: the machine was too busy |

The engine is a quarter of the calling kernel's CPU in `bench typescript`. The rest of the memory is an image and an instance for each module, and the
store's copies of the modules.

Fifty modules then took 100.3 to 101 MiB. The kernel now stores the engine once, as a row of its own, and each module as its last few kilobytes. That alone gives 64 to 65 MiB, though on another
machine. The cut is made by searching for the section's name, since any cut is correct; asking the VM for it would have changed the interface that every module is built on.

## Work that is not awaited

| Option | Verdict |
|---|---|
| Trap, but drop a race's losers | A losing helper's later writes are lost, which is the mistake itself |
| Answer, and then finish it | Needs a new end of a crank. Handing the history to a hidden object instead could cross an upgrade. |
| Answer once it has finished | Chosen. Joins and timers wait only while something waits for them, so a bare loser holds nothing up. |

A throw cannot both roll back its crank and go on waiting, so that case traps and is kept. `tail` ends its crank, since a package's state would otherwise
be in the first run and not in its replays.

## Admission

The surcharge stopped at 35,000 fuel, so 510,041 payments of 710,000 fuel each were admitted. They drained in 91 and 127 s, at a time when six million plain
calls would have taken about 100. The first fix, the greater of that charge and one by fuel, changed nothing for them: their first crank is cheap, and their wakings are not.
The two are now added, and the kernel also keeps the average fuel of each dear method's wakings. A method that has never woken since a boot is still judged by its first crank.
That admits 340,710, which took 96 s on a less optimised kernel and the same busy machine. On a quiet one it took 45, 84 and 64 s.

The estimate took a waking to cost what the first crank had, which is near the truth in Rust, whose replays skip closures. The interpreter runs everything again, so three wakings cost about two, three and four times that.
Charged so, 160,000 are admitted. They drained in 15.2 to 15.7 s here, and would take 39 s at the worst rate above. The price is that a call which waits only once is overcharged: behind a cut, the test's plain calls fit 61 to
1,200 entries, and its dear ones 6, where over 80 and at least 10 did. A lower fuel for each entry would have charged Rust's long cranks more too.

## Wrong guesses

- The engine began outside the workspace. Cargo then hashes the absolute paths of `abi` and `guest`, and two checkouts gave different bytes.
- An immutable `ArrayBuffer` ignores writes in silence, so frozen bytes are compared with a copy instead.
- The test kit failed 7 times in 12 beside other networks: `up` ends with its last kernel, and gave up the ports. With a spare kernel it failed none.
