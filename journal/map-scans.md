# Scanning maps that are being written

## The problem

All of a kernel's maps share one table, and a scan merges the checkpoint with an ordered index of the rows that only
memory has. Keeping that index cost 9% of a swap, so it was built on the first scan and kept for eight sweeps. But then
anyone who listed one statement stopped the kernel while every map's recent rows were sorted, and slowed every later write.

## What was chosen

A new row's place is appended to one of 1,024 bins, by its owner and map. A scan sorts only its own bins into the index.
A checkpoint drops the entries that it covers, so most rows are never sorted. Rows that the checkpoint already has are no
longer indexed when they change, in any table, since the merge finds them from the other side.

Exact lists for each map were rejected on paper: a million objects with one entry each would each pay for a list.

A table of 150,000 recent rows, two thirds in statements and one third under random IDs; two runs on a busy Zen 5:

| | Whole table | By bins |
|---|---|---|
| First scan of a statement, with 25 ledgers | 43, 34 ms | 1.3, 1.3 ms |
| The same with one ledger | 53, 43 ms | 19, 19 ms |
| A later insert | 760 to 960 ns | 280 to 340 ns |

One map with 100,000 rows that no checkpoint has yet is still a pause, and so is a recount, which scans the whole table.

## Keys

Keys of up to 38 bytes, such as a UUID, now sit in their rows. Neighbouring keys, whether serial numbers or a vat's own,
share a place in the hash index and differ in its tag bits, so one cache line serves several.

With the two programs running at the same time, putting a map's row went from 3.3 to 2.4% of `settle`'s thread, and the
tables' share of a backlog's drain from 14.0 to 11.6%. `settle`'s figure did not move beyond its noise. Its reads of
maps, 4.7% of the thread before and after, are of rows that have left the processor's cache.

A highest key for each map would let an append skip its search. It was not built: the search is what warms the line
that the insert then needs.
