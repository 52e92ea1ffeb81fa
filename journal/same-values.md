# A first run and its replay see the same values

Version 0.5.0 had two known wrong answers in the SDK, behind many guards.

- `Cents(5)` was saved and read as `Euros(5)`, if its untagged enum was no record and the search of a deploy did not reach it.
- A closure set an atomic of its method, and the replay, which skips the closure, saw it clear.

Each guard looked at something that only resembled the question: the words in a closure, the name of a visitor in serde,
a type's reaction to made-up data. Each had a hole where the resemblance ended.

## Values

Two variants can make the same calls on a serializer, so nothing that goes through serde can tell them apart.

| Option | Verdict |
|---|---|
| Search the type further | No end: within serde's copy of a value, a reader sees nothing |
| Trap when a type that is no record asks "what comes next?" | Sound, but stops `Decimal` and JSON values in the middle of a call |
| Require `PartialEq` of everything | Every record would change, skipped fields would count, and NaN would trap |
| `Data` gains `is_same`, which `#[record]` derives field by field, with `PartialEq` for a field of any other type | Chosen. What has neither does not compile. |

The search [stays](second-look.md), for upgrades. This deleted the side channel for variants, the rewriting of `skip_deserializing` fields, a third form of
encoding and the guess at hash tables by name. A copy is no longer encoded again to compare it. It also found a loss that
the old comparison passed: a 3 that `skip_serializing_if` left out came back as 0, which is written alike.

Arguments and results had no check at all, even for records. They now have one, but only if reading them asked what comes
next. Otherwise a result that masks a card number as it is written would trap, and so would `Some(None)`.

## Closures

| Option | Verdict |
|---|---|
| A bound on the closure | `&AtomicBool` has every stable auto trait. `Copy + 'static` works, and refuses nearly every closure that captures anything. |
| Trap on each closure that no macro has vouched for | Stops sound helpers at run time, on rare paths. Keeps the macro's guesses, and misses statics. |
| Run closures again on replay, over a tape of what they read | Right, but saves every record that a call opens, and keeps their references alive |
| Use the write barrier's cards to see what a step wrote | The barrier leaves out a mark that it has made before, so cards cannot be cleared within a crank |
| Digest the method's memory in the module | About 0.6 fuel a byte for each step, by count of instructions: 80 million for a loop over a page of 1,000 rows |
| Have the sandbox copy and compare that memory | Chosen: exact, with no change to any vat, for 1 fuel in 32 bytes |

Only the last was built. A closure is `Fn`, so it has only shared borrows, and any change to memory that its method owns is just the mistake. That
memory is the future, the stack between it and the step, and the blocks that replayed code allocated, which the allocator
marks in a bitmap. The step's result is encoded and dropped inside the seal, and the method decodes it as a replay does.

The first build trapped every refund. The guest's host keeps the latest rejection, and a step that read another freed a block
of the method's. So nothing that the host allocates is the method's.

Statics are put back rather than compared. A trap would stop every library that fills a `LazyLock` within a step, and
putting it back only has it filled again. They are also put back at a `tail!`, since a replay begins there. The cards
say which statics have been written, so a seal copies a kilobyte or two of them.

This deleted the macro that followed Rust's scopes. With it went the digest of what a closure captures, which guarded against a
variable that differs on replay. In a module only an address, or a hash table's order, still can, and the second traps as before.

## Cost

From `cargo bench -p vatkeep-settlement -- 2`, on the escrow and ledger of 0.5.0, before the fix for rejections added a few instructions to each call of the host.
Times were equal within the noise of a busy machine.

| Crank | SDK 0.5 | SDK 0.6 |
|---|---|---|
| `settle` | 40,927 | 45,468 |
| Deciding | 25,473 | 27,334 |
| Closing | 21,944 | 25,544 |
| `reserve`, twice | 18,343 | 17,052 |
| `commit`, twice | 16,141 | 14,876 |
| `receipt`, twice | 6,854 | 6,869 |
| A swap | 171,020 | 175,940 |
| The escrow's module, bytes | 1,463,355 | 1,364,711 |

A step costs its method's memory, so a loop of steps over a list is quadratic, with a small constant. A test has 5,000 in one crank.

Native vats compare frames and blocks too, through the test kit's allocator. Their statics belong to the whole process, and are not put back.
