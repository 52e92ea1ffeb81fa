# One state for an ID

**Problem.** A bank has five records of an ID: an order, a place in a lot, a payment with details, a line and a void. Each method read a different few, in its own order. Seven bugs of one release were answers put together from some of them.

**Options.**

| | Why not, or why |
|---|---|
| One index of IDs, which every kind of order claims first | It costs a row for each payment with details, and a migration of every stored ID. Lines and the ledger would still outlast it, so the weighing would stay. |
| Look for a line before taking any order | A search reads about 40 KiB. A batch of 128 would read 5 MiB. |
| **Weigh the records when asked** | Nothing stored changes, and IDs that two kinds of order already share get the right answer. |

None but the last was built. A paid record outweighs a refunded one, that an open one, and that a pending one. A refund that only found its ID used counts for less than one that knows its reason.
A batch reads no line, so a repeat of a pruned ID may be stored, and even offered to a core. It can pay nothing, since the ledger keeps the ID, and no method shows it: whatever is not final is checked with the ledger first.

**What the property test found.** It sends a few IDs on all terms and by every route, between restores, prunes, moves and upgrades. With the weighing in place, 4 of 40 seeds still failed, and after those were fixed 3 of 200. Six of the seven were [voids taken for the first](bugs/refund-was-given-a-repeats-terms.md). The other was a refund that a ledger lost in a second restore.

**A wrong turn.** A sending was given a time, by which to tell that its trip was lost. That changed a compact record which open calls read, so no bank could have been upgraded. The lot's own time serves instead.
