# The drill reads the books at rest

**The problem.** Two overloaded runs by name reported half-applied payments, a changed total and wrong answers. Their drains had been abandoned, and the audit began while clients still repeated their calls.
So the checker could neither find a real fault under overload nor rule one out.

There was a second cause on many machines. One that had drained gave up on a neighbour that had not, after three quarters of the drain's time, and read its ledgers while that neighbour's clients still paid.

| Option | Outcome |
|---|---|
| Leave out the answers that came after the books were read | Tried by hand. It clears what was confirmed late, but no half-applied payment, since no two ledgers are read at one moment. |
| Excuse the books of a run that did not drain | No. Overload is where a fault is likeliest. |
| Drop the clients' tasks | No. Their tries would still run, and their answers are evidence. |
| Drain for as long as it takes | A call that hangs would hang the drill. A large `drain_s` does this when it is wanted. |
| **Send no more tries, hear those that are out, and wait for the books to rest** | Chosen |

The books rest when no escrow has an unfinished settlement and no ledger's summary has changed for 3 s. That is only a guess, so the summaries are taken again once every machine has read its books, and the run says if they moved.
A machine now waits for any neighbour that still answers. Nothing is excused: the drain is a miss, and so is each call that has no outcome.

Coming to rest took 58 and 83 s in [the runs that tried it](pay-measured.md#was-any-invariant-truly-broken-none-that-a-smaller-collapse-shows). Their workload is [`collapse-by-name.toml`](alternatives/collapse-by-name.toml), at the vats of `b07b7063`.
The old drill's run had 20,000 a second for 15 s. No test in CI abandons a drain, since that needs a collapse and over a minute.

## Two judges that excused too much

| Judge | It excused | It now excuses |
|---|---|---|
| The drill, after a rollback | Any forgotten payment, if any other kernel had any fault | Limit N1 alone: one copy, a payment that the backup lacks, and faults that keep away, for the first second, every peer that is sure to have seen the lost work |
| The load, after a restore | Any new answer under a key, if it had a field `restored` or came through a library | One whose `restored` spans the key's first use. Each step of a count must also have been told to some call. |

The load's judge of 0.7.0 failed every run that forgot a key or a count, though that is the stated cost of a restore, and so CI ran it with no restores. Going back to that would have taken them out of CI again.
The judge between the two missed five forgeries that this one catches. In a run with 19 restores, six keys were forgotten, and each answer named the right span.
