# The vat model

Where a vat's state lives, how a method waits, and how values are written. Times were taken on a shared 32-core
machine at a load of 20 to 100, so compare them only within a table. Fuel and byte counts do not depend on load.

## State in the store, or in a persistent heap

The question was whether a vat's state is records that the kernel can see, or its linear memory. The heap is the
pleasanter model: ordinary collections, and futures that simply stay where they are.

Both were built. `alternatives/persistent-heap` is a swap's escrow and ledger on `BTreeMap`s and boxed futures, on
wasmtime with fuel and the same message codec. It has only the path on which every leg commits, no references and
no write barrier, so its figures are lower bounds. The other column is `vats/settlement`, from
`cargo bench -p vatkeep-settlement`. Both ran swaps with 128-byte memos, 32 at a time.

| A swap | Persistent heap | Records and replay |
|---|---|---|
| Time in the vats | 5.2 to 6.0 µs | 22 to 27 µs, with the host calls and the reset |
| Bytes to log | 9,239 in 64-byte lines; 42,182 in 512-byte cards; 241,139 in pages. State only. | 4,064, with messages, promises and tables |
| While it waits | 425 bytes of memory (405 MiB for a million) | 226 to 241 bytes of saved state, in a row that can leave memory |
| Memory afterwards | 344 bytes for ever; the 405 MiB is never given back | none in the vat |

We had expected the two to be about as fast. They are not: the heap is four times faster, because it never decodes
or encodes state and never calls the host for it. It loses on everything else. Even exact 64-byte differences are
over twice the whole log of the other model, and the 512-byte cards that the barrier really gives are ten times.
Six million waiting calls would take 2.4 GiB against a limit of 256 MiB. The kernel could not see references in it,
so there would be no cycle collection, and a heap cannot be upgraded.

Records won. In a profile of `vatkeep-lab bench settle`, guest code was 12% of all CPU, so the heap's speed could
have bought about a tenth at best.

## Waiting

A suspended call is its arguments and a list of steps, and it resumes by running again.

**An await saves no outcome.** The obvious history holds each awaited value. But the kernel already keeps a settled
promise's outcome while anything holds it, and the history holds the promise. So an await records only how it ended,
in two bytes, and a call with one await saves 17 bytes beyond its arguments when its method's name has three letters
(`a_call_with_one_await_saves_a_few_bytes_beyond_its_arguments`).

**Joins are of promises, not of futures.** The first sketch had `join_all` over `async` helpers, each with its own
retry loop. It was not built. Either such a join wakes at every leg's every step and replays all the others, which
is quadratic, or it waits for all legs at each step, and a cut-off ledger then holds up the retry of a healthy one.
With joins of promises only, fuel is linear:

| Legs | First crank | Deciding | Closing | Saved bytes |
|---|---|---|---|---|
| 2 | 41,667 | 30,815 | 32,557 | 241 |
| 100 | 902,473 | 539,612 | 564,482 | 5,121 |
| 1,000 | 8,846,581 | 5,204,375 | 5,487,575 | 52,306 |

The escrow retries in rounds instead: it wakes at the first rejection, deals with whatever has settled, and loops.

**Tail calls do three jobs.** They were meant for loops. They also shed large arguments: a swap saves 226 bytes
although its memos alone are 256, and a 1 MiB memo is never saved. And they give a cancel handler something to work
with, since arguments are the one part of a suspended call that later code can read.

## Wrong answers found on the way

- `Some(())` and `None` are both `null` in CBOR, as in JSON. `Map::update` returns `Option<()>`, so a step could be
  `Some` when it ran and `None` on replay. Steps, tail calls and records now mark such a `Some` with a tag.
- A client could pass an object where the escrow expected a promise. The await came after the reserves had
  committed, so the trap would have frozen them. Promises among arguments are now checked as they are read.
- Fields unknown to old code were first found by comparing a record with its own re-encoding. A field read through
  an alias looks unknown that way, and would have been written twice. The decoder now reports what it skipped.
- An escrow restored from a backup refunded what was pending there, though the lost history might have committed
  it. From inside the vat that looked just like a lost ledger, where a refund is right. Vats can now read the
  kernel's incarnation, and the escrow lists such a settlement as in doubt.

All four were found by reading, and each has a test.

## Hazards that were first only documented

Three ways to a wrong answer were at first written into the manual as rules for authors. Closing them took a swap
from about 219,000 fuel to 232,000, a suspended call from 12 bytes to 17, and the escrow's module from 243 KB to 269 KB.

**A replay that swaps two steps.** Replay compared only the kind of each step, so two calls made in a `HashMap`'s
order could get each other's results. Each step's target and arguments now go into a digest, which the resumed call
must reach again. Handles are numbered afresh in every crank, so a reference counts by the order in which it came to
the call. The macros also refuse `HashMap` and `HashSet`.

**Old code losing new fields.** It lost them when it overwrote a map entry unread, moved a struct, or read through a
tagged enum. In a list it could even give one item another's. Overwriting was easy: read first. A move cannot be
followed, since old code's struct has nowhere to carry the fields.

| Option | Why not, or why |
|---|---|
| Match moved structs by likeness | A guess, and a wrong one gives one customer's field to another |
| Trap whenever a new field would go | `pending.remove(id)` ends many a call, so one backfill would trap them all |
| Trap if the same crank also writes such a struct | Misses a copy in one crank and its removal in the next |
| Trap if the same call does, judged by field names | Chosen. It can trap a call that moved nothing, and that call is kept. |

This needed the kernel to say that a call is on old code. Until then the SDK treated every resumed call as old, but a
field that current code has given up looks just like one that old code has not met, and would have trapped too.

**What a closure captures.** A value that differs on replay does no harm until two steps have seen different ones, and
an `update` closure was the one step that could see it unrecorded. A closure has no bytes to hash, but `#[methods]` can
read its text. It adds each local variable or field that the closure names to the digest, if that is data, and leaves
out parameters that cannot change. The other direction was a `Cell` that the closure set, which a replay left unset;
closures must now be `Sync`. A closure in a free helper function is still not compared.

**A rename without its attribute.** A renamed map or optional field read as empty. A stored record cannot show that,
since a rename looks just like one field removed and another added, and maps are stored under a hash. Tracing types
through serde would compile every `Deserialize` again, so the macros list the names instead, using serde's own parser
for its attributes. Each deploy and upgrade saves the list in a hidden map entry of the root, and an upgrade that loses
one name and gains another in the same place is refused. Doing both on purpose now takes two upgrades. With the change
above it added 10 KB to the escrow's 318 and 6 KB to the ledger's 244. A crank makes no more calls to the host.

**A repeated settlement ID.** The escrow compared a 64-bit checksum of accounts and amounts, so the same ID with
another ledger was answered "committed". Numbering ledgers in a map was written first, and dropped: a key keeps its
object alive, and a leg's ledger may be a promise or a short-lived object. `Ref::fingerprint` names a reference
without holding it, and the legs are now compared whole.

## The codec

Three libraries were measured against a serde format of our own, in the sandbox, reading and writing one two-leg
settlement (`alternatives/cbor-libraries`; the best of 300 runs of 1,000).

| Codec | ns | Fuel | Module bytes | For text where an account number should be |
|---|---|---|---|---|
| ours | 390 | 8,451 | 35,405 | `` `legs`: item 0: `account`: expected an integer of 0 or more, found text`` |
| minicbor-serde 0.6.2 | 541 | 11,542 | 65,373 | `unexpected type string at position 38: expected u64` |
| cbor4ii 1.2.5 | 575 | 11,988 | 59,374 | `Core(Mismatch { name: "u64", found: 97 })` |
| ciborium 0.2.2 | 1,357 | 24,361 | 106,558 | `Semantic(None, "invalid type: string, expected integer")` |

Ours was written first and measured afterwards. Speed alone would not justify it. It stays because replay needs
exact options, upgrades need the places of skipped fields, and a client that sent JSON needs a path rather than a
byte offset. Its tests check it against ciborium in both directions.

## Cutting guest time

These were the first tries. [What a crank costs](crank-cost.md) has the later ones.

The first profile was flat: nothing in the guest reached a tenth of its time, and reading and writing field names
came nearest. Fuel for a swap's nine cranks:

| Change | Fuel | Kept |
|---|---|---|
| First version | 230,000 | |
| Short names copied as two fixed pieces, since a copy of varying length calls the host; one-byte heads read inline | 216,000 | yes |
| That, with the escrow's legs and the ledger's counters as tuples | 202,000 | no: the example is for copying, and tuples cannot gain fields in an upgrade |
| Short names, and `simd128` | under 2% less | no |
| Remembering the target's class, and sizing the history once | under 1% less | no |
| `opt-level = "s"` | 258,000 | no: it takes the escrow's code from 227 KB to 155 KB, but was slower in every run |
| `opt-level = 2` | 225,000 | no: larger too |

The same vats take about half the time natively (13 µs against 27 in one run), so fuel, the barrier and the
boundary together cost as much as the SDK and the kernel's side of its calls.
