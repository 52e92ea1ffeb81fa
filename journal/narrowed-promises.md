# Promises that were narrowed by design

A reading of the history up to 0.6.0 found sixteen promises whose wording had been narrowed, and many duties that the documents hand to the user.
These are the ones that stay on purpose, judged by reading. The rest are bugs: the fixed ones are in [bugs](bugs), and the [known issues](../docs/known-issues.md) are the place for the others.

| It used to say | Now | Why no user is harmed |
|---|---|---|
| A settlement whose hold is lost does not commit. | It may. | The restored ledger pays nothing until it has that leg back, so the money cannot be spent twice. |
| A closed window keeps its payments. | It does, but the next may take one back. | That is only for a payment which every party lost, and which is undone everywhere. Otherwise banks would settle up for money that did not move. |
| A full link gives 429. | For 60 ms after a reserve, the call is taken. | It shares the next message, and gets a true outcome like any other. |
| After an error nothing is held. | A lost ledger frees its hold once it is back. | No one can spend from that ledger meanwhile. |
| A promise's 60 s count from when its links are up. | A dormant one's count from when it is wanted. | Until then no one waits for it. Merging such promises had let a holder decide another's. |
| A lost peer's objects are kept until each member has answered or been retired. | One that is gone must be retired by all. | A member that only some have retired may still hand a reference on. The price is memory, and the kernel names whom it waits for. |
| A read stores nothing. | A root's may be recorded. | The kernel cannot tell that it is a read unless the vat lists it. The answer is the same. |
| Back up more often than settlements are kept. | The outage counts too. | The old advice was wrong, and the rule is the same. Nothing is pruned unasked. |
| Two escrows' IDs do not collide. | They do if the payer is the same. | That is what makes a repeat at another escrow safe. |
| Only given references work. | Any vat can call a grant. | A vat has none until it makes one, and is told who calls. |
| HTTP calls keep their order. | Only those of one method do. | Calls that overlap in time never had a sure order on the network. A stream keeps its own. |
| Nothing leaves a kernel until two copies have synced it. | One disk is enough while it grows from one copy. | It is still a kernel of one copy until the new ones vote, and as safe as it was before. Until then `check` is critical and `copies status --wait` does not succeed. |

| A duty that stays | Why no default can take it over |
|---|---|
| Give a call its key, and a payment its ID, before the first try. | Only the client knows that two requests are one. |
| Repeat a vat's refusal under a new key. | A key has one outcome, rejections included. The payment's ID prevents a second payment. |
| Keep the recovery key, and give the directory its own kernel. | What a recovery needs cannot be on the disk that was lost. |
| Prune, and choose `keep_for`. | Only the operator knows what has been exported, and how old the backups are. |
| Decide on `open_without` and `gone`. | They give up safety for service, so nothing does them unasked. |
| Compare `incarnation()` in a vat that must not decide twice. | Only the vat knows what a restore means for its work. |
| Date an ID when its payment is first sent. | Without a date, a forgotten ID cannot be told from a new one. A wrong date is refused, and never paid twice. |
| List the deals from before 0.6 for `exclude`, and vouch for types from SDK 0.4. | Those releases did not store the facts. Until then the call is refused. |
| Keep paths out of a proxy's log. | A URL is the credential, and the proxy is not the kernel's. |

## Between 3ff6ef27 and 8417f7a7

From an independent reading of the documents' changes. Each of these gives less than 3ff6ef27 did, or than it promised.

| What is less | Why | Known issue |
|---|---|---|
| Two voters that crash together wait for the third or for `force-join`. They went on after 3 s. | [To go on could lose a write](bugs/two-voters-guessed.md). | S5 |
| A slow leader may be kept for 30 s, and a hung disk for 0.5 s, if the others have lately been as slow. | [The lead kept moving](staying-put.md). | None: a move would not have been quicker |
| A restored bank holds back a whole commit while the other bank is away. | [It had come with no details](bugs/core-was-told-no-for-unknown.md). | W63 |
| A prune, like a restore, can bar a payment's further pacs.004s. One return also waits for another. | [A rejected return was later paid](bugs/iso-refusal-was-then-paid.md). | W64 |
| An overloaded bank refuses plain orders that it used to queue. | [A full hub collapsed](full-hubs.md#refusing). | W51 |
| A member that enlists by itself needs every hub to answer. | [An expelled bank came in at another](bugs/expelled-bank-came-in-at-another-hub.md). | None: no payment waits |
| Aliases that look alike, and that 0.7 gave to two accounts, pay no one. | [They could pay a stranger](bugs/aliases-that-look-alike.md). | None: an alarm names them |
| After a prune, `window_of` may say `too_old` of an ID that was never paid. | [It denied paid ones](bugs/pruned-payment-was-in-no-window.md). | None: the answer is true |

These only admit what 3ff6ef27 did too.

| What the documents now say | Why it stays |
|---|---|
| A vat's call whose result was open in a backup is never "did not run". | The lost history may have run it. |
| A lying escrow can pass a restored ledger's hook (N26). | The verdict was only on the lost disk. A hold that the hook had accepted may have committed at its other ledgers, so the ledger cannot refuse them all. |
| A batch method's `refuse` is taken on its word. | Its items share one crank, so the kernel cannot tell whose writes are whose. |
| Queued payments and payrolls' rows wait for the directory. | Until they leave, no other machine has them, and a restore must neither lose one nor pay it twice. |
| A restore gives back only some URLs from after its backup. | The others' objects were in the lost history, and only a vat that has logged one can make it again. |
