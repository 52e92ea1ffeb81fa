# Faults that have no cure

**Problem.** Several known losses had outlasted many fixes. Each needed either a cure or a reason to stop looking.

**Method.** A fault counts as having none if there are two runs that the machines which are left cannot tell apart, and in one of them they must serve. Each argument was then given to
an independent reading to refute. Those that stood are in [the known issues](../docs/known-issues.md#limits-that-have-no-cure). The rest stay open bugs.

## Those that stood

| Fault | The run in which it must serve | The run that looks the same |
|---|---|---|
| One copy is rolled back | Power is lost at t, and it starts later. | It confirms a write to one client, tells no peer, and is put back to t. Anything outside that is marked before each confirmation, a TPM's counter included, is a second copy. |
| One copy loses both syncs | Power is lost just before the write. | The disk drops both syncs, and then loses power. More syncs only change "both" to "all". |
| One of three is resumed from a snapshot | A dies at t, while B is frozen and C cut off for a while. | C is cut off at t. A and B confirm a write, A dies, and B goes back to t. Among two or four, any two quorums share a copy that has not forgotten. A hypervisor's generation ID would tell B, where there is one. |
| An image from before `force-join` | F stops cleanly, the leader dies, and F starts again beside K. | K is cut off, F is forced past it and confirms a write, the leader dies, and F's disk goes back to its stop. |
| Two disks go back to when the third was voted out | Both voters lose power beside a dead third. | The third was taken back and confirmed a write, and then answers late. They [no longer serve](bugs/copies-took-a-disks-word.md) in the first run, so it now takes a snapshot of memory too. |
| A replaced machine confirms | One faulty member claims to know a later incarnation. | One honest member says so, of a replacement that shares no key with it. |
| A withdrawal crosses an appointment | The old governors' stolen keys sign after they were replaced. | They signed just before. No clock is trusted, and one order of decisions would need consensus, which a cut stops. |
| A kernel misses a decision | There was none, and the other members are away. | There was one, and it reaches only the member that was shut out. |
| A reference dies with its giver | The giver gave it to no one, so the object must be collected. | The giver added a taker and handed it on, while cut off from the home. |
| A fulfilled promise is in doubt, or waits | The call that was pipelined on it may yet arrive, and a later one must not overtake it. | It never will. One object has one local ID, so calls by way of the promise cannot be held apart. |
| A URL from after the backup, with every list lost | Its holder revoked it during a cut, so a thief who has it must be refused. | No one revoked it. This one has had no second reading. |
| A URL that 0.7 gave after the backup, with the disk lost before any upgrade | It was a teller for account 1, so it must debit that. | It was a reader, or a teller for account 2. That version logged nothing as it made one, and its list has only a hash of the token. |
| The same, while only some copies run 0.7 | A copy of 0.8 led throughout, and no one revoked it. | A copy of 0.7 took the lead, confirmed its revocation, and was lost before it had written any line. That version confirms without waiting for its list. A follower of 0.8 could list that an older copy leads, but until the last copy is upgraded any of them can go back to 0.7 with its own store, and that start writes nothing. |
| A repeat with no age runs again | The key is new, and first comes after the restore. | It came after the backup too, and only the lost store knew. |
| A past balance, with no directory | It is 11:00, so the restored ledger must take payments, and later answer for noon. | It has answered for noon, and every clock that is left has been set back to 11:00. |
| `urls.revoked` goes back too | Nothing was revoked since the image. | Something was, and no other machine lists it. |
| The archive lags while its rows are sent again | The archive is away for an hour, or loses an object, and no copy is ever lost. Payments may not wait for it, and no wait may pass 60 s. | Every copy is lost a second after the archive's return. What it lacks takes minutes to send, whether or not the kernel confirms more meanwhile. [To stop then](archive.md#whether-a-running-kernel-waits-for-a-second-pass) would bound only the addition. To write each object twice would outlast the loss of one, and move the limit to two. |
| Two flattened fields take one number | The type is a tagged enum whose variant flattens a struct with an amount. | That struct is flattened once more, beside a float of the same name. Both make the same calls and errors on every input. To write the result out and compare needs `Serialize` of every result, and WebAssembly has no flag for an inexact cast. |
| A fingerprint that 0.7 gave | 0.7 took a reference that works, and a vat stored its number. Payments by it must go on. | 0.7 had it broken first, the vat stored that number, and then it came to work or was dropped. Asking writes nothing and 0.7 deletes the broken one's row, so both runs leave the same rows, and what a vat stored is opaque. While 0.7 leads, its answers are its own. Later code [withholds](bugs/fingerprint-changed-at-a-break.md) each that 0.7 would contradict. |

Four more need no second run:

- **What only lost machines had:** lines of the record of actions, a settlement with no witness, as each that 0.6 ended within one kernel is until its upgrade has logged it, and pruned terms. A payment within a bank has two records, at its bank and its hub.
  A third would cost each a round trip and could be lost too, so that one is a trade.
- **A stolen disk has every URL.** A kernel that restarts unattended keeps its keys there. For `store/` alone, tokens could be derived from `key.pem`.
- **A member keeps what it was given.** The kernel cannot tell a share that the bank meant from one that its operator made for themselves.
- **A bank that reaches no witness cannot pay within itself,** however many copies it has, while every answer must outlast the loss of all of them.

## Those that were refuted

| Claim | The cure that it found |
|---|---|
| Nothing can give again what a vat of 0.7 gave | That stands for a kernel of 0.7. A later kernel has the token and the object's bytes, and sees the object revoked. It could list those, for the upgraded vat to honour in the first restore after the pin, before which no recovery can have skipped the log. That would cure desks, readers and plain tellers. [What was built](sketches.md) also lists the row that has a mandate's or a party's other terms. |
| A lost key cannot be told from a new one | Its client knows. A repeat now [carries the age](bugs/lost-key-looked-unused.md) of its first try. It stands for a bare key. |
| A rolled-back disk cannot name where histories part | "Nothing is shared" is always safe while nothing is pruned, and a running hash in each cursor would prove an earlier one. |
| A line's time is lost beside its escrow | A witness or the other ledger has the try, and lines could be dated by the decision that is sealed there. |
| A payment that has left cannot be overtaken | The bank is beside its ledger, and can have that turn the offer back when a higher priority joins. |
| A worker of 0.6 gave an unknown key | The key is unknown, but a new worker could count those rows as in doubt, and not be silent. |
| A spare hub cannot know of a split | It cannot, but the bank could give an error to repeat. |
| A lost giver's holds must stay | The stranger could say by way of a member that it claims nothing. That needs a new message. |
| The archive must lag after a start | It is a choice: the kernel could confirm nothing until the archive has its rows. |
| Only the last 100,000 of 0.6's settlements can be logged | The rest could go to a ledger as their witness. They now all go to the directory, in slices. |
| What an escrow of 0.6 had pruned is on no machine | The ledger beside it may still have the sealed terms at the upgrade, which now fetches them. It stands if both had pruned. |

## A restored bank and an absent ledger (S3)

A bank with its own escrow loses both with one disk. A payment that it made since its backup is then only at its payee's ledger.

| The run in which it should serve | The run that looks the same |
|---|---|
| The bank is cut off from all but west, pays no one, and loses its disk. West then goes away. | During that cut it pays west an account's whole balance. To open lets that be spent twice. |

In the second run the payment must succeed, since it is promised that none needs the directory, and that an absent ledger freezes no one else's money. Every kernel that is left has had the same messages in both.
So the bank waits for west, or for `open_without`. A lease at the directory does not help: a payment may wait for its end but no longer, and the silence before a restore outlasts it.

Each cure therefore breaks one of those promises in plain use, to shorten a wait that takes two faults. None was built.

| Record | What stands in the way |
|---|---|
| The log names each ledger that has ever been paid | It helps only if west never was, and a member connects another only to pay it |
| The log names those that were paid lately | A payment after a quiet spell would wait for the directory, which no payment may |
| A witness keeps each such payment | Every payment needs a third kernel and one more round trip. The escrow could then do without one absent kernel, but not two, and among hundreds two are often away. |

## A lying escrow and a screened hold (N26)

| The run in which it must apply the commit | The run that looks the same |
|---|---|
| The hook accepted, the payer's ledger has committed, and the verdict was lost with the disk. | The hook declined, or was never asked, and the escrow lies. |

To log each decline would stop only the liar that had asked for the vote, and that one can give the same legs back under a new number. A signed vote would tell the runs apart, but an escrow of an
earlier release has none, nor has one that was lost too, and a liar can say that it is either. To log each acceptance would make every screened payment wait for the directory.

To ask the hook again tells nothing, since an honest one may have changed its verdict after the payer's ledger committed.
This argument rests on earlier releases. If every party kept signed votes, each commit could carry them to the other ledgers, and a rebuilt escrow would have them too. A restored ledger cannot check the claim that one of those still runs 3ff6ef27, so that cure must wait for a release which settles with none.

## An escrow that is alone (N8)

| The run in which it must serve | The run that looks the same |
|---|---|
| An escrow and its ledgers are the only vats, on the only kernel. They settle nothing after the backup, and the disk is lost. | They settle once after the backup. |

The backup is all that is left of either. To refuse would end every use of one kernel, and copies or an archive are the other machine that this lacks. The restored escrow does stay closed, and says what may be lost.
