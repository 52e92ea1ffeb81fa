# Client libraries for TypeScript and Java

## The problem

With a paused leader, a hand-written client waited 70 s where the Python library took 23 ms. Banks write in Java and TypeScript, and each needs
20,000 settlements a second from one process.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Form | HTTP, or the stream | The stream. Python's HTTP client, with a thread for each call, makes a sixteenth of the others' rate. |
| Sharing the Rust client | Bindings, or a port | A port. Bindings need a native build for each platform; they were not built. One suite of scenarios holds the four to the same answers. |
| Java's threads | Locks, or one loop that owns all state | The loop. Callers encode, a thread for each socket parses, and futures complete in a pool, so no caller's code can stall it. |
| JavaScript's integers | Always `bigint`, or only past 2^53 | Only past it, so that `JSON.parse` reads most answers alone. The typed `Ledger` always gives `bigint`, since a sum that mixes the two throws. |
| A large `number` | Its digits, or a float | A float. It may have been rounded already, and a vat's integer refuses it. |

[Performance](../docs/performance.md#client-libraries) has the figures. Three libraries are within 7% of each other, so the kernels probably set that rate.

## What went wrong

- The linter's pattern `src/**` matched no TypeScript file, and it passed.
- `vatkeep up` ends with its last kernel, and gives up its ports. A scenario that killed all three copies could lose them to a neighbour.

## Not done

Java cannot send a map whose keys are neither text nor integers.

The Rust client still rounds a float within serde's buffer, which casts and makes no error. Decoding again with one number replaced at a time would show
which are read as floats, but costs the square of a page's numbers. Comparing with the value written back needs `Serialize` of every result. Neither was built.
