# A hub with 300 peers and 12 million references

The first full run of `bench storm` met every target for the hub itself, on a busy machine: resume 0.54 s, reconcile
0.66 s, audit 3.3 s, restart 0.15 s, sweep 30 s, 361 MiB. Running digests mean that a reconnect rereads nothing, and an
ended incarnation is cut off in one step. No other way to reconcile was built. The trouble was all in what the storm
did to everyone else, and in one regression.

## Bystanders

| Step | Audit | Repairs | Sweep | Conditions |
|---|---|---|---|---|
| Equal turns for every source | 3.1 s | 8.2 s | 0.72 s | Full size; busy machine, 94 ms when calm |
| The same | 739 ms | 2,044 ms | 200 ms | A fifth; busy, 27 ms |
| [Classes](scheduling.md) | 503 ms | 885 ms | 44 ms | A fifth; busy, 69 ms |
| An audit takes 8 connected pairs at a time | 39 ms | 1,930 ms | 45 ms | 60 peers; busy, 52 ms |
| Jobs priced above clients, and the search for a missing import charged for its rows | 11 ms | 37 ms | 21 ms | Full size; idle, 6.7 ms |

These are p99s, and only the last row is free of noise. It is still a miss: the target is twice the calm figure.

Classes alone did little for the audit, because a pair's calls wait behind that pair's comparison, which waits behind
those of all the other pairs. The staggered audit still takes only 2 to 4 s. Peers that are away all start at once, so
that none of them holds a place.

The repairs' 1.9 s had no long turn and no stall behind it, which a log of every turn over 4 ms showed. The search
through all objects was estimated at 51 µs for 1,024 rows, several times too little, and clients' time was priced at
four. A scheduler that runs on estimates is only as fair as the worst of them.

## A regression that only the full size showed

A rewrite of the row cache took the hub's peak from 361 MiB to 3,079, all of it during set-up. The cache was swept by
a fixed amount for each slice of work, but a crank that takes 1,000 references overruns a slice several times over. The
sweep now follows the work done in the last slice, at twice the rate: 263 MiB. The small version in the tests checks
answers, not memory, and could not have caught it.

## The idle hub

Straight after set-up the hub used 21% of a core. Every new import is a suspect once; each peer paces its own traces,
but 300 of them add up at the hub. That lasts 9 to 14 s, so the benchmark now waits for it and reports it as
`first_look_s`. The hub's own 5.9 million suspects are still being worked through when `idle_cpu_pct` is measured, at
0.5 to 0.8%.

## Planting differences

No running kernel can be told to damage itself. The benchmark stops 30 peers, boots each store in its own process,
removes or adds one export, and starts them again. The running digest is kept true, so the reconnect finds it.
