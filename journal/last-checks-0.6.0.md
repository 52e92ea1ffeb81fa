# Seeds, planted bugs and upgrades for 0.6.0

They ran on 32 shared cores, at a load of 20 to 140, so they say nothing about time.

## Simulator seeds

Seeds from 1,000,000,000 add calls by name, and those from 2,000,000,000 several cores. The second range found most.

### On the final program, `89217346`

| Copies | Seeds | Failed |
|---|---|---|
| 1 | 10,000 from 0 | None |
| | 10,000 from 2,000,000,000 | 2000000374 |
| 3 | 10,000 from 0 | None |
| | 10,000 from 2,000,000,000 | 2000007414, by [a forged incarnation](bugs/rumour-took-calls-by-name.md). Six [settled late](bugs/seeds-that-outrun-their-checkpoints.md), by their symptoms and disks: those that end in 1273, 1459, 1657, 2575, 5425 and 8413. |
| 4 | 1,000 from 0 | None |

Seed 2000000374 fails `garbage`. An operator's `ref import` committed and lost its answer, and its repeat was refused because the object's vat had been terminated. So its pinned URL stays.
`url list` is the way to find such a URL, but the simulator's operator only repeats the import. That has not been changed.

### Before it

| Commit | Copies | Seeds | Failed |
|---|---|---|---|
| `510e1094` | 1 | 20,000 on one core, 10,000 on several | 5, 4 |
| | 3 | 10,000 on one core, 10,000 on several | 1, 15 |
| `1a8fdbc9` | 1; 4 | 10,000 on several; 600 on one | 7; 0 |
| `f534483b` | 1; 3 | 10,000; 5,000, with calls by name | 0; 1 |
| `0599dd3f` | 4 | 2,000 on several | 3 |
| `b0ff0193` | 1; 3 | 6,000 on several; 5,000 on one | 0; 0 |
| `5ed9c49d` | 1; 3 | 5,000 on one; 2,500 on several | 0; 1 |

The four middle rows ran on those commits before they were rebased.

| Cause | Seeds | Outcome |
|---|---|---|
| [A dormant promise was unrolled for ever](bugs/dormant-promise-unrolled-for-ever.md) | 3 | Fixed |
| [A canvass on an idle link](bugs/canvass-on-an-idle-link.md) | 5 | Fixed |
| [A canvass and a retired home](bugs/canvass-and-a-retired-home.md) | 2 | Fixed, with a dead reference that no seed had shown |
| [A forged incarnation fails calls by name](bugs/rumour-took-calls-by-name.md) | 1 | Open |
| [Over 60 s to settle on the slowest disk](bugs/seeds-that-outrun-their-checkpoints.md) | 11 | Open |
| The oracle judged an expiry by the order of IDs, which on several cores is not the order of sending | 13 | Corrected, and as strict |
| The oracle did not know that a swamped outbox sheds clients' calls, or that a follower shares a forged name's doubt | 2 | [Looser](weakened-tests.md) |

One seed of each cause was traced. The rest are counted by their symptoms, and passed after the fix. Each change to the oracle had a second reading. The first version of the excuse for shedding covered
a whole seed, and took quadratic time, which stalled a scenario. It now covers one call.

## Planted bugs

At `bd4cc6b2` the simulator caught all 12, and the drill its 6. Two of the drill's were caught only as records that could not be read.

At first the drill missed `discard-on-giving-up`. Settlements now go by calls by name, and the patch blanked only calls on references. It now blanks both.

## From 0.5.0, under load

| Check | Commit | Result |
|---|---|---|
| `mixed-versions.toml --upgrade`, with one copy and three | `9f3e3685`, `105f4064` | All four runs passed. |
| The changelog's steps beside eight clients, with kills, pauses, direct legs, cancelled calls, moves, and restores before and after | `9f3e3685`, `303cf66a` | Eleven runs and 56,305 settlements added up. |
| A ledger of 0.6 before its kernel | `303cf66a` | `vat upgrade` is refused, and the old ledger goes on. |

The second row's script is now part of `vatkeep-witness upgrade`.

## Fixtures

They were made at `303cf66a`.

- A backup is now encrypted under its kernel's key, so a test cannot draw new keys. Each kernel's follows from its number.
- They took 26 MB with gzip, and take 12 with xz, which sees that copies are alike.
- An arbiter's deal and a queued payment expire, so the tests ask only for what holds either way. A draft of the fixtures passed with the clocks 4 and 800 days ahead.
