# Who may move money, and how a leg is applied once

## The problems

Each was reproduced on 0.3.0. A client with a teller called `reserve` and `commit` and made 10^15. `adjust` applied a
leg that was already in the statement, and so did a restored escrow that was sent a settlement again. A follower of a
restored ledger missed lines. Two more were found by reading: a client could put a ledger of its own in one leg and a
real one in the other, and could spend again what a restored ledger had forgotten.

## Authority

A ledger cannot tell an escrow from a client that holds the same reference. So some operator has to take a step, and
the old set-up could not be made safe as typed. The README's request could.

| Design | Why not |
|---|---|
| The teller checks the escrow's witness | The escrow sends its witness to whatever a client calls a ledger. A secret for each ledger needs a list at the escrow anyway. |
| Only a scope and a limit on the teller | Within the limit a client still changes a balance with no settlement. |
| **The escrow keeps the mandate; the client holds an object of the escrow's with no methods** | Chosen. It also ends fake ledgers, and gives each ledger a name that outlasts a restore, which listing legs by ledger needs. |

Direct references stay, through the escrow's root, since their holder can already do all that the escrow would. Old
clients, pipelined ledgers and the drill need them. They cannot be mixed with tellers.

Old tellers keep their power after an upgrade, because an old escrow is still using them. This is the one default that
is not safe; the upgrade ends with revoking them.

## Once

A witness breaks in a restore, and a mandate may be given again under another name, so neither identifies an escrow.
Each reserve carries a name that the escrow stores. A 0.3 ledger refuses extra arguments.

| How to send the name | Why not |
|---|---|
| Inside the memo | Other ledgers would see it, and a client could forge it through an old escrow |
| The ledger asks the witness, or the escrow greets each ledger first | A round trip at first contact. In a network of 600 kernels most contacts are first. |
| **New arguments; send again without them on `BadArguments`** | Chosen. It costs a round trip only while a ledger is old. |

The ledger *declines* a leg that it has, and says so in the error's data. Returning a finished hold would have been
simpler, and wrong: after a restore a client could repeat an ID with the old debit and a new credit. So a repeat commits
only if every ledger has applied its leg. Handing an open hold to the repeat was also dropped, since anyone with a mandate
can claim an escrow's name.

A test found that a client who retried straight after a restore was told "refunded", because the mandates had broken,
for a settlement that had been paid. A teller is now refused until its ledger is connected again.

The same false "refunded" had five more routes: no ledger answered in time, the `when` failed first, an operator
cancelled the call, every ledger declined before it looked (a revoked mandate, a ledger that was itself restored), or the
repeat had other amounts. All came from taking "it cannot commit now" for "it was never paid".

| What a restored escrow could do | Why not |
|---|---|
| List it as in doubt | One cut would leave thousands of new IDs for an operator, and a restore is never over |
| Wait for every ledger | A cut-off ledger would freeze the other's money |
| Take any decline as proof | The ledger may not have looked, or may have forgotten too |
| **Refund on one ledger's hold, or its word that it has no mark; else wait; refuse if no answer can come** | Chosen. A commit marks every ledger, so one is enough, and until one answers nothing is held. |

An escrow that was upgraded from 0.3 cannot tell whether it was ever restored, so it takes the same care.

## Layout

With random IDs on a store larger than memory, each row under a random key is a read and a dirty page.

| | 0.3.0 | Now |
|---|---|---|
| Escrow, rows under a random key | The whole record, written three times | 18 bytes and a number, written once, and never touched by pruning |
| Escrow, rows in order | | The record, and its place among the outcomes |
| Ledger, for each leg | None | A mark of 18 bytes and a number |

The key is an ID's first 8 bytes and 80 bits of a keyed digest, so IDs in time order stay together. Listing by ledger
filters the outcomes, and finds a time by bisection. An index would cost two more rows a swap, to speed up something
that is done after a restore.

Marks could be made lazily, from the statement, when an escrow is lost or a line is pruned. That would save the 9% below.
But the scan would fall in the middle of a recovery and take minutes on an old ledger, and a caller that repeats a
reserve by hand would be believed.

## What it cost

`bench settle --accounts 100000`, one kernel build, with the variants running at the same time on a loaded machine.
Settlements a second for each core:

| Modules | Runs | Against 0.3.0 | Fuel a swap |
|---|---|---|---|
| 0.3.0 | 8,362, 8,510 | 1 | 96,000 |
| First version, with an alarm for each hold | 6,359, 6,294 | 0.75 | 169,000 |
| The same without alarms | 6,689, 6,811 | 0.80 | |
| And without marks | 7,305, 7,531 | 0.88 | |
| Alarms shared, and sends inside steps (another hour: 6,537, 6,823 and 7,373 for 0.3.0) | 5,151, 5,222, 5,696 | 0.77 to 0.79 | 151,000 |

The guess was that two small rows for an alarm would not show. They were 6%. Holds that fall due together now share
one, counted in the root. A call that patrols the holds would cost nothing for each, but would keep a call open at
every busy ledger, which holds up upgrades. The rest of the profile is flat: more numbers in each root, and more rows.
The modules grew from 300 and 235 KB to 590 and 525, and take about two and a half times as long to compile.

## Cursors

A cursor lists each incarnation that wrote lines, and where it began. The newest alone is not enough: after two restores
from different backups the ledger may never have heard of it, and could not say where the histories part. A backup that
lacks only local changes is restored with no new incarnation, so the cursor has its line's time too.

## After a cut

Reserves expire with the timeout, so the kernel refuses a settlement once a link has been down that long, before the
payer's money is held. Sending the release only after the reserve's answer would halve what is stranded. It was not
built: it needs a wake for each answer, and expiry already bounds the pile at one timeout's traffic.

A release whose reserve was withdrawn used to cost a second crank and a timer; the settlement now ends in one. On a
machine at a load of 70 to 240, `bench backlog --load refunds` drained 177,000 stranded settlements in 3.8 s, 500,000 in
37 s, and once 143,000 in 23 s, of which the kernel was idle for 16. With `--load payments --calls 2000000` the ledger's
thread is the limit: 28 µs a payment, against 19 with the ledger of 0.3.0. Giving those reserves an escrow's name, which
spares a row, made no difference (33.6 s against 34.7).

## Winning the cost back

The checks above made a swap about a quarter dearer than in 0.3.0. Fuel had risen by half, so that was the suspect.

| Change | Why it is safe |
|---|---|
| Rows are stored by position (`compact`), and still read by name | No migration. The schema refuses a later change of order. |
| The escrow writes a record once, and then two bits in a row that 32 settlements share | The bits only add to the record, so older open calls, which rewrite it, stay right |
| A hold keeps its mark's key, so its end neither hashes nor reads | A second mark in that row clears the key |
| A commit does not rewrite its `Hold` | A hold that is gone, and that no one released or resolved, was committed |
| One look-up finds a witness and its escrow's name | |
| A leg with no escrow's name takes one random row, where it took two and deleted one | |
| Map keys are built on the stack | |

| `cargo bench -p vatkeep-settlement`, the three sharing one core, five times | 0.3.0 | Before | After |
|---|---|---|---|
| A swap's nine cranks, µs | 19.9 to 25.2 | 32.1 to 35.8 | 27.8 to 30.8 |
| Fuel; through tellers | 100,000 | 159,000 to 166,000; 182,000 | 136,000; 154,000 |
| Bytes in the three logs | 3,978 | 4,515 | 3,850 |

End to end that was only 5%: the modules' code is a sixth of the kernel's thread. So each check was then switched off in
turn, to see what it really costs. `bench settle --accounts 30000`, one kernel build, all at once on a loaded machine:

| Modules | Settlements a second for each core | Against 0.3.0's |
|---|---|---|
| 0.3.0's | 6,388, 6,232, 6,216 | 1 |
| After | 5,130, 4,947, 5,424 | 0.82 |
| Without expiry | 5,308, 5,084, 5,108 | 0.82 |
| Without marks | 5,607, 5,986, 5,923 | 0.93 |
| Without marks, expiry, alarms or the list of outcomes | 6,112, 5,942, 6,203 | 0.97 |

What is left is mostly the marks: one more row under a random key at each ledger. No design was found that avoids them.

| Idea | Why not |
|---|---|
| Mark lazily, while the escrow vouches that it was never restored | Pruning must then write every mark, so a ledger in steady use saves nothing. A recovery would begin by reading the whole statement: hours, at a month of the peak. |
| Mark in the background, a bounded way behind | The same work, moved out of a short benchmark |
| Many marks to a row | An absent key is answered by a filter. A shared row is there, and must be read from the disk. |
| Never rewrite a mark, and find its entry by a short scan | About 2% on paper, and a pruned leg would lose its entry's number |
| A tail call before the last wait, so that the last crank replays nothing | Built. It saves 2,500 fuel there and costs 5,000 before; the time was the same. |
| No `Hold` object: commit by number | Fewer entries, but it is no longer the swap that the workloads define |

[What a payment costs the ledger](ledger-cost.md) goes on from here, with other keys and smaller rows.
