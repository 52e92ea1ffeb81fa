# Loading accounts and aliases from a file

**Problem.** A million accounts with their own balances took a million calls and 130 s, and their aliases 40 s more. Each name and telephone number stayed in the record of actions for good.

| Question | Chosen | Turned down |
|---|---|---|
| Who opens accounts | The ledger's `open_listed`, with one act in its log for a call | A method of the bank, whose root could then create money |
| A file that is sent again | The ledger names each account whose balance is not the row's, and that row's alias is not set | Counting it as loaded. A corrected balance would be dropped in silence, and an alias could go to a stranger's account. |
| Naming an alias that is taken | A refused call is sent again in halves | Reading the row's place out of the error's text |
| The record of actions | `private` in `routine!`: the arguments' length, and an error's code | A hash, from which a telephone number is found by trying. Making the methods routine, which would hide that they were called. |
| Balances in the record | They stay | An auditor must see who created money |

`variants` gave 60 forms of a sample, and none was misread. Two ordinary ones are refused on purpose, with their causes: a last cell that may have been cut, and an amount with an exponent.

## What each step gained

The machine was shared, and these are single runs, with real syncs, a directory and one copy.

| Step | Effect |
|---|---|
| Lists of 1,000, eight at a time | A million accounts without aliases: 130 s to 10. With them, 109 s. |
| The reader no longer makes an error for each row as it asks whether the next cell may be part of the amount | With `RUST_BACKTRACE` set, those errors had taken 48 s of the 109 |
| A load of aliases is spelt, checked and logged in one crank, and not in eleven that each replayed the ones before. New aliases are checked with one read for all. | For a row's account, line and alias together, the bank's kernel took 62 µs before at a load of 30, and 38 after at a load of 50 |

With the bank's lines on [shelves](shelves.md), a million rows with aliases took 44 s at a load of 50 to 65 on 32 cores. `vatkeep-lab bench load` now times that, and checks a sample of the rows.
With stores in memory and a load of 42, it took 19.1 and 19.4 s, and 28 while it was profiled. The bank's kernel took 22 µs a row, and is the limit.

About a sixth of that is two threads that wait for each other, while a crank runs aside. The rest of the profile is flat. Neither of these helped, in two runs of each side by side:

| Tried | The bank's kernel, µs a row |
|---|---|
| As it is | 25.6, 24.1 |
| Each alias counts as an item: [aliases-as-items.patch](alternatives/aliases-as-items.patch) | 24.0, 24.4 |
| Calls of 250 rows, 32 at once | 32.6, 33.2 |
