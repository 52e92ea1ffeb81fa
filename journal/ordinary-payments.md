# Ordinary payments, beside the ledger

## The problem

A trial of 0.5.0 as a bank would use it could move money and little else. One account's statement meant reading 57,305 rows to find 26. A payment was returned twice. A refund for want of funds used up its ID,
and the sum of all positions varied between readings under load. Each feature had to cost a plain payment under 3% while unused, and give no wrong answer after its own vat was restored from an old backup.

## One rule, and one mechanism

The ledger already recovers two things exactly: the IDs that each account has used, and its operator's log. So the new vats have no recovery of their own.

- What must happen once is **a settlement's ID**. A request's is made of the payee's bank and its own, and a return's of the first payment and a part's number. To cancel is to use the ID up.
- What cannot be worked out from rows is **a note in the party's log**: aliases, members, closed windows. The vat is on the party's kernel, so both are in one backup, and it never has rows to undo.

## Options

Only the chosen ones were built. The others were turned down by argument, or by counting rows.

| Question | Chosen | Turned down |
|---|---|---|
| One account's statement | A copy in the bank, three rows for each line. A query first waits for the copy to catch up. | An index in the ledger: 2 more rows on a swap's 24, or 8%, used or not. A link from each line to the account's last: no rows, but a past balance of a busy account is a long walk, and 0.5's lines have none. |
| Bounding returns | Numbered parts. Each is sent only when all before it are known to have ended, so a vat that has forgotten one can only collide with it. | A sum in the vat: a restore takes it back. A sum in the first payer's ledger: it binds any client, but needs the payment's terms, which go after five days. |
| Keeping a queued payment's ID | `may_wait`: the ledger refuses, where it would decline | Reading the balance first: another payment can take the money in between. A new ID for each try: a restored queue could pay twice. |
| Using an ID up | A leg to an account that cannot exist, at the payer's own ledger | A `when` that is rejected: it holds the money for a moment, so a stranger's request could get another payment refunded. A timeout of zero: it can commit within its millisecond. |
| Screening within a batch | Hold in turn, and vote in a second call | Delaying the batch's answer: one silent hook times out its neighbours. Asking first and reserving later: a restored ledger asks only for tries after its last, so reserves must keep their order. |
| An exchange's terms | The hook matches the shares of one attempt | Showing each ledger all the legs: a bank would read other banks' customers |
| A payment's window | By its time of submission, and a list of those pending at the cut | A number in every share: bytes on each swap, and a close that waits for deals. A place in the outcomes: a restored escrow lists them in a new order. |
| Where aliases are | At the payee's bank | At the hub: one round trip fewer, but the hub would hold every name |
| A payroll's IDs | A digest of the payee | The row's place, as in the escrow's files: delete a rejected row and send it again, and the next payee takes its unused ID |

## What a plain swap pays

From `cost.rs`, with the escrow and ledger built just before and just after their change. The controls, screening and `may_wait` were measured together. The new vats cost nothing until they are deployed.

| | Cranks | Fuel | Look-ups | Logged rows | Logged bytes |
|---|---|---|---|---|---|
| Alone, before | 7 | 277,323 | 402 | 87 | 6,191 |
| Alone, after | 7 | 280,354 (1.1% more) | 402 | 87 | 6,200 |
| One of 50, before | 2 | 133,519 | 118 | 24 | 1,891 |
| One of 50, after | 2 | 135,594 (1.6% more) | 118 | 24 | 1,896 |

## Wrong guesses

- `may_wait` was first a leg's memo, which needed no change to the escrow. But a try that a ledger puts off is begun again without its memo.
- Voiding was taken to make a cancellation final. It involves only the escrow and the payer's ledger, and the test that lost both had the restored queue pay a cancelled payment by itself. A cancellation, or the declining of a request, is now also a note.
- An unscreened hold was going to be reported as any other. A restored escrow commits a `"decided"` settlement that every ledger holds, so that would have passed the hook by.
- A restored hub finished recounting a window once its escrow was whole. But that lists a commit from its backup only when a ledger has confirmed it again, and random runs on real kernels moved such payments to a later window.
  A window's note now has its count, which the hub waits for.
- A payroll's rows were plain payments. One of 20,000 rows ran into a mandate's limit, and 12,000 IDs were refunded, to be picked out by hand for a new file. Rows now have `may_wait`, so the same file is sent again.

## What it gives up

- A payment by alias takes two round trips more than `settle`.
- Queued payments are not in the log, which is never pruned. Those that came after a backup must be sent again.
- A bank follows one ledger, so one that is split needs a bank for each part.
