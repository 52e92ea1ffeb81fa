# A bank's lines and a hub's payments go on shelves

## The problem

A bank copied each line of its ledger into three or four map entries, and looked up three more. A hub wrote three entries for each payment. Both read pages of 100 records with named
fields, and then saved that page with the call that had read it. A payment's two lines alone came to 30 to 40 µs, where a whole payment was to take 60 to 160.
A page in each commit group also made 100 lines a group the most that a bank could follow.

An entry costs its kernel about 3 µs to insert under a random key, and as much to prune. On a store that has outgrown its filters, each insert is also a read of the disk.

## Options

| Option | Why not |
|---|---|
| No copy: the ledger answers for the bank | The ledger's thread is the busier one. It would need the same two indexes, and its `prune` would wait days for returns. |
| Each line points to its account's last, as the ledger rewrites that account anyway | It costs no entry, but leads backwards, and a statement reads forwards from a time. It does not find an ID. |
| Pages, with an entry for each line's account and another for its ID | The simplest. By the figures above, five entries a payment, so 15 µs and 15 more to prune. |
| One index by account, with a few bits of each ID | A return to a shop would read all of that shop's lines. |
| An index that is built when it is first asked for | The first statement of the day would wait for all of it. |
| **Pages, and an index whose entries share buckets of about 128, merged eight at a time** | Built. A look-up reads more. |

None of the others was built, so their costs are estimates.

## The design

- The ledger and the escrow give *packed* pages of up to 108 KiB, straight from their runs and batches. The follower stores those bytes. Beside a party of 0.7 it packs that one's records itself.
- A *shelf* has pages of 4 KiB, and an index from a salted hash to a page. One piece of code serves both vats. Whatever a search gives is checked against the row.
- A key that fills a bucket, as a busy account's does, moves to lists of its own. So does each debit of a return or of a payroll's row, since those are looked up by the hundred.
- Only lines that have a balance, and whose time has not fallen, are shelved. Recovered lines, and all that 0.6 and 0.7 stored, stay in the old entries under the old code, and a search merges the two. Nothing is migrated.
- Pruning deletes a page for about 50 lines. A segment of the index goes once all its pages have, so it may outlast its first by as long again. It has only hashes.

## What it gains

A follower was deployed beside a party that had 200,000 to 475,000 rows from `bench settle`, and its kernel's whole CPU time was divided by those. That includes the party's
listing, syncs, checkpoints and loading the module. The machine was shared, at a load of 35 to 70, and these are single runs.

| µs a row | Before | Packed pages and shelves | And pages that fit in a crank's first megabyte |
|---|---|---|---|
| A bank's line | 15.3; 21.0 | 4.4, 6.2, 6.8 | 4.6 |
| A hub's payment | Not timed | 3.1 | 2.0 |

The two figures before were taken beside 6.8 and 4.6. A bank now follows about 200,000 lines a second, and a hub 500,000 payments. So a payment costs its two banks and its hub about 11 µs, which misses the aim of a few.
A quarter of that is the modules' own code. Most of the rest is the kernel's and the system's handling of the pages' bytes.

Packed pages, the shelf, and the `tail!` that sheds a page were built together, and not timed apart.

## Wrong guesses

- **That the followers were a large share of the 530 µs.** They were about a tenth. Before orders were batched, `bench pay` could not tell the two builds apart: 1,852 and 1,805 payments for a core's second, against 1,598 and 1,811.
- **That larger pages are cheaper.** A crank whose memory grows past its first megabyte loses its instance, and the next pays for a new one. With pages of 256 KiB, page faults and instantiation were near the top of the profile.
- **That calls of 0.7 which are open at an upgrade could be told to repeat.** They know no shelf, so they would miss lines, but they are promised their answers. For two minutes after an upgrade from 0.7 rows are kept the old way. Only a call that outlasts that is told to repeat.

## What it gives up

- A look-up by ID or account reads a bucket of each segment, which is about 25 for a thousand million entries. A statement of 100 lines took 21 ms from the command line, against 14 to 17. No store over a million lines was tried.
- After a ledger's clock has been far ahead, its lines cost what they did until the clock has caught up.
- A pruned window's last payments stay on the disk, unlisted, if one of the next window came before them. They go with that window.
