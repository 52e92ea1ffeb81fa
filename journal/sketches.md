# What a vat of 0.7 gave is sketched

**Problem.** A [pinned URL is given again](pinned-urls-are-given-again.md) from its deed, and a vat of 0.7 draws none. Between the upgrade of a kernel and that of its vats, a restore lost each
teller, desk, reader, mandate, buyer and seller that was made after the backup. A [second reading](no-cure.md#those-that-were-refuted) showed that the kernel could know better, and an expected failure showed the loss.

**Chosen.** The kernel lists a *sketch* in place of the deed: the object's class, record and fingerprint, the root's row about it, and its party's identity. The vat gets that once it is upgraded, after any number of restores,
makes the object, and gives it a deed. The kernel knows four map names and three method names of that release, which can no longer change.

| Option | Why not |
|---|---|
| Refuse the pin until the vat is upgraded | Every worker pins its URL as it starts, so a rolling upgrade would stop them. It does nothing for what was pinned before the kernel's upgrade. |
| Upgrade the shipped vats with the kernel | They have an order across kernels, and cannot go back. |
| Stop a restored vat of 0.7 until its upgrade | It makes the doubts below needless, but a bank would stay closed for the sake of one URL. |
| Run the later module's `draw_deed` on the old rows, and discard the crank | It needs an upgrade inside a crank that is undone, and its deed would name an era that no log has. |
| List only the record, and have the kernel watch for the object's revocation | That was the first design. It cures desks, readers and plain tellers. A mandate and a payee are also revoked by name, while they have no object. |

## What could bring back a revoked one

| Way | What stops it |
|---|---|
| The vat revoked it | The log has its fingerprint. 0.7 takes that back if another object gets the number, so the check is of the count of revocations, which only rises. |
| A mandate was revoked and renewed, perhaps while it was absent | Its row has its generation at the pin. |
| A recovery skipped the log, and replaced it. 0.7 leaves no mark of that. | The kernel lists a *doubt* for each history in which a root is given `open_without` or `gone` with "directory". A sketch is refused after any doubt but those of its own history and those that it knew of. |
| Paying by name stopped while a desk's payee was absent | A doubt of a second kind, for `pay_by_name false` |
| The doubt comes while the vat waits to be sure | The URL's row counts the doubts that the vat was told of. If there are more at its answer, it is asked again. |
| Another vat has the name, and an empty log | The party's identity must be the same, as it is once that vat has the recovery key. |
| A home teller comes back as a plain one | The sketch says whether the escrow's map had it. |

Such a vat was first told by its grants, which cost every vat four cold reads at each boot and pin. The kernel now tells it by its module, which it reads at a boot anyway.

The first version looked for the party among the root's references, where it is not, and so compared nothing. Every test passed, since a new vat of that name waits for its operator's word, which casts a doubt.
A mutation that removed the check showed it. The case that needs it is a backup with an earlier vat of that name.

A first guess was that the log itself shows a skip, since an epoch that no directory gave is 16 higher. A skip that follows the directory's answer leaves no such gap.

## What it does not cover

- A doubt is of the whole kernel, since a bank's readers are revoked in its ledger's log. So one party's skip ends the sketches of another beside it.
- Nothing is sketched while a copy may run 0.7, since that copy would list no doubts. That is N24.
- As with a deed that is drawn for an object of 0.7, the fingerprint is its ID. If 0.7 gave that number to another object in another history, and revoked that, this one ends too.
- A party of a deal that a version before 0.6 first opened comes back only if the backup has that try.

All but the second are E23. Each has an expected failure in vats/settlement/tests/settlement/pinned_by_0_7.rs, which first shows that the URL lives without that one cause.

| Cure, of which none was built | Why not |
|---|---|
| A doubt names its party | A party's identity changes when it is given a recovery key, so the skip might be listed under another name than the sketch. A mistake there revives what was revoked. |
| A restore skips the numbers that lost histories have used | No list has the last of those, and a guess at it would change every restored kernel's numbers. |
| A sketch has the deal's time of submission | Only the escrow knows that, and an arbiter of 0.7 does not store it. |
