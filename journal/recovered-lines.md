# A restore gives exact facts, or says that it does not know

## The problem

A restored ledger gets its lines back from its escrows' books. Version 0.7 wrote them as if they were the lines that it had lost, and five known issues followed:
an overdraft that never was, two kinds of moved times, a wrong `paid_today`, and a second webhook key. Independent tests found each. The load's judge hid the first, since it skipped
its overdraft and limit checks at any ledger that had been restored. With the check put back, one record had 19 overdrawn lines.

Each earlier fix had made a guess better: clock offsets from greetings, times from witnesses, and a list of the tries that had ended at an account's first control. Each left a smaller case.

## Options

| Option | Why not, or why |
|---|---|
| Merge all books by time, and then write the lines | It holds every book until the last has come, a late book after `open_without` still breaks the order, and lost times stay guesses. Not built. |
| Record each line's time at another kernel before showing it | A round trip for every line. Copies do that already. Not built. |
| Mark what is not known | Chosen. An answer that rests on a guess is refused. |

## The design

- A line of a recovery has no running balance.
- Its time is exact only if the ledger itself told it to an escrow at another kernel. A guess has the span from the restored store's last line to the restore.
- A guess must not come back as a fact after a second restore. So the ledger answers a repeated commit with the time zero, which 0.7 reads as none, and reports list their guesses after the bytes that 0.7 reads.
- A ledger whose clock is behind an earlier reading also tells zero. So exact times never fall, and show both a line's place and the day for which it counted. That replaced the list of tries, and the log's entry for each payment under a slow clock.
- A payment that may have been today's counts apart. It can cause an error to repeat, and never a refund.

## Past balances

`balance_at` added up the lines dated up to a time. A slow clock dated a debit before its credit, which gave -69 for an account that was never overdrawn, and changed 29 answers in one run.
It is now the balance after the last such line by number, and the ledger first stores the time as a floor for later lines.

Dating every line after the latest would let one fast reading spoil a month. The floor rises only to about a time that a client has asked about.

The first design refused every time ahead of the ledger's clock, since a slow clock cannot tell the future from the past. The client libraries' own scenario asks for an hour ahead to get the present balance.
So the ledger keeps the greatest lead that its wall clock has had over the steady one, and refuses only the times that this leaves in doubt.

### The floor after a restore

The floor was at first only in the store, so a restore under a slow clock dated a line before an answer that the lost history had given.

| Option | Why not, or why |
|---|---|
| Raise the floor to the directory's or an escrow's clock at each recovery | One fast clock elsewhere would date a month of this ledger's lines, and it misses a lost history whose own clock was fast. |
| Log the floor, and answer once the directory has it | Chosen. It rests on no clock. To spare most answers that round trip, the floor goes up to a minute past the time asked about. |
| Where no directory can vouch, refuse the span between the ledger's clock and the others' | Chosen for that case. A wrong clock elsewhere then costs answers, and no dates. |

The logged floor binds only new lines. Lost ones are from before it, so a guess's span reaches up to it.

## Webhook keys

A worker of 0.6 that outlasts its vat's upgrade gives new rows the old keys. The first guess was that its cursor file would show that, but 0.6 and 0.7 write the same bytes and take the same lock.
The vat cannot tell either, until a page too late.

So a vat that goes straight from 0.6 to this version has a worker of 0.7 keep the old keys too. Then every older worker has given the same keys, and a new one changes over at a time that it saves.
Where 0.7 upgraded the vat, nothing records which worker showed a row. So the rows from then until the take-over are [in doubt](bugs/upgrade-changed-webhook-keys.md).

## What it costs

- With an escrow beside its ledger, every recovered time is a guess, so `balance_at` refuses the whole gap for the accounts that paid in it.
- After a fast reading, every line until that time has passed would be recovered as a guess.
- A balance for a new time waits for the directory, and is refused while that is away.
