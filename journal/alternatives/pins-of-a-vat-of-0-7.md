# A pinned object of a vat of 0.7, on a later kernel

This is a design for E21 in [the known issues](../../docs/known-issues.md). It is not built.

At the pin of an object that has no deed, and whose record refers only to its vat's root, the kernel would list its class, its record and its fingerprint. After a restore it would give those to the vat, once that is upgraded.
That is enough to make a teller, a desk or a reader again. It is not enough to know that one was never revoked:

| What is missing | Why | What it needs |
|---|---|---|
| A revocation by the vat | 0.7 logs a fingerprint, takes that back if it uses the number again, and skips its log without a mark | An index from object to pinned URLs, so that the kernel lists the object's revocation |
| A mandate's generation | Its record has only its name. One that was renewed before the pin looks like one that was revoked and renewed after it. | The index covers the first history only. Between a restore and the upgrade, a mandate is revoked by name and has no object. So the pin must also list the ledger's row for it, which the kernel cannot know to read. |
| A teller's rank | A desk's payee ends with `pay_by_name false`, also while it has no object, and its record does not say what it is | The same, for the escrow's maps |
| An arbiter's party | Its record has a try's number, and not the settlement's ID | The same, for the deal |

So the record alone would cure desks, readers and plain tellers, and for the rest must refuse or risk reviving what was revoked.
A whole cure lets the old vat's rows be read at the pin by code that knows them, such as the shipped module of the kernel's own release, run read-only.
