# A second look at the SDK, `apply`, the roster and the clients

An independent review tried to break these fixes, on real processes and with a vat of its own in WebAssembly.
The same vat, built with SDK 0.5, was the control for the traps.

## Fixed

| How it showed | Cause | Fix |
|---|---|---|
| A first run saw 1 and its replay 0, with no trap. SDK 0.5 trapped. | A replay did not format log lines, and a `Display` had changed a variable, as an iterator's lazy list does | A replay formats them, and only leaves them unprinted |
| A stored `Euros(5)` was `Cents(5)` after an upgrade that swapped the variants of an enum that is no record. SDK 0.5 refused that vat. | Its search was deleted as replaced by reading back, which sees only one version of the code | The search is back. It now also refuses an untagged record within a type that is none, since the schema lacks that too. |
| The Rust client read a `u128` of 5 as `None`, or as another variant | Serde's buffer gives no 128-bit integer, and drops the error | The reader notices that error, as it does for keys |
| `apply` locked a member out unasked, and said that it had added all the others | With a mistake in the roster's file, it took the roster for empty | It compares with the saved history |
| `apply` said "Revoked" of a dropped mandate that still worked | It had been revoked and renewed by hand, so the object that `apply` knew was dead | It [revokes the renewed one](bugs/apply-left-a-renewed-mandate.md). |

## Open, each with an expected failure

- `Cents(5)` arrived as `Euros(5)` through a `call` by name, a `Restart`, a `Reply` (in the test kit) and a result that has a `&str`. Each is only `Serialize`,
  so a cure changes their bounds.
- The search of a deploy still misses an untagged enum that follows a reference in a tuple.
- A regular expression that a method makes and its closure uses traps, for its cache. SDK 0.5 ran it. A static one that both use traps too.
- A step for each item ran out of fuel at 10,000 items of 100 bytes, 5,000 of 200 and 3,000 of 1,000. SDK 0.5 ran all three. 1,000 of 1,000 fit.
- Within serde's buffer the Rust client reads 2^53 + 1 as the `f64` 2^53, and 1e300 as an infinite `f32`. Serde casts, and makes no error to notice.

## Lesser, with no test

- A NaN in a type that is compared by `PartialEq` traps as it is stored. SDK 0.5 stored it.
- In the Rust client, a flattened `Option` is still `None` for any other misfit, such as 300 for a `u8`. That is serde's meaning of it.
- A key with a structured header's parameter, `"q";a=1`, or folded from two headers, `q, q`, is another key than `q`.
- A repeat that spells `1e16` in digits, or leaves out a `null`, is refused.

## What held

| Area | Tried |
|---|---|
| Seals | An atomic in an argument, an awaited result, a step's result, a list of 100,001 and a list collected in place: each trapped. Statics were put back across 16 kB and at a `tail!`. Locks that are only read, a `LazyLock` and a hash table within a closure ran. One that a closure returns trapped. |
| Group ends | Eight clients, five kills, calls that asked and then failed, and a wake-up that trapped across a restart: 3,201 items were accepted, and 3,201 sent |
| `apply` | A mandate deleted, restored, widened, relabelled, renamed, and taken from one of two takers; a ledger disconnected by hand; a restored escrow connected again |
| Roster | A read-only file, a linked one, an edit that was not reloaded, and a file with a mistake: the list was what is enforced. A withdrawn key stayed out. |
| Keys | Quoted once, twice and in a query, and twelve pairs of spellings. No pair ran twice. Only `0.0` and `-0.0` differ and shared an outcome. |
| Python | Fourteen pages from a proxy, each after its call had run: each call ran once and returned |

## Tests that were replaced

- Weaker: the refusal of an untagged enum that is no record, which also guarded upgrades; it is back.
- Weaker: the test that a step does not pay for an argument is gone, and a step now does.
- Weaker: replay.rs lost the swaps of what a closure captures. That check had caught the log line. Nothing now catches a captured value that differs for a cause yet unknown.
- As strict: values, mistakes, the rest of schemas, network_file, roster, and fuel, whose endless loop now has a higher limit on bytes.
- In reapply, an emptied kernel's `apply` now succeeds, and the test sees only the alarms, not that a payment is refused.
