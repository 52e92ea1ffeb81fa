# A review of the money changes of 0.6

An independent review read [the payer's ownership of an ID](payer-owns-the-id.md), and tried to break the [promises](../docs/promises.md#money) on real processes:
two escrows and three ledgers, on five kernels with one copy each.

## What broke

| Promise | What happened | Now |
|---|---|---|
| No "refunded" for what is paid | [A withdrawn try was refunded](bugs/withdrawn-try-was-refunded.md), in two ways | Fixed |
| The escrow's timers hide no cycle | [The fix worked only natively](bugs/never-was-lost-in-the-sandbox.md) | Fixed |
| An account pays an ID once | [`reopen` missed an escrow, or one of its names](bugs/reopen-missed-an-escrow.md) | Fixed where the backup shows it; the rest is a known issue |
| The same | A backup from before `vat upgrade` brought the ledger of 0.5 back, and the manual's steps left it there. It paid twice, and took no refunds back. | A known issue. The manual upgrades it first. |
| An account pays a deal once | In the test kit, an arbiter of 0.4 or 0.5 that still runs pays a new one's deal again | A known issue |
| The manual's steps put back what a ledger lost | [An heir hid the legs of what it had called committed](bugs/heir-hid-adopted-legs.md) | Fixed |
| The modules upgrade from 0.5 | A ledger with an open call refused its upgrade, for a new field in mandates. An existing test showed it. | Fixed |
| A try that meets a closed ledger may be repeated | Between the ledgers' upgrade and the escrow's, its release uses up the ID, so the repeat is refunded | A known issue |

## What held

| Try | Result |
|---|---|
| A rolling upgrade from the released 0.5.0 at 60 operations a second: kernels, then vats in the documented order, in reverse, and shuffled. It had cuts, kills, pruning, funded deals, connected mandates as legs, and at the end each new ID with no condition sent to both escrows at once. Every ID was then repeated at both, with shuffled legs. | Of 6,859 IDs, none was paid twice or in part, or wrongly called committed. No hold or alarm was left, and no paid deal opened again. |
| The same, for timeouts under 0.6 | None ended early, and nothing committed late. |
| One ledger under two names; a part of the legs; another payee or payer | "committed" only for the legs that were paid |
| Timeouts of 0, 1, 2^53, 2^63 and 2^64 - 1 ms, each repeated at the other escrow | The same outcome |
| An upgrade back to the modules of 0.5 | Refused |
| A spare after the hub's loss; direct legs at a replaced ledger; a timeout in an outage; a full outbox | Right |
| Two storms of kills, pauses, cuts and wrong stores, one with small outboxes | 10,626 settlements, and no broken check |

In those upgrades, 641 IDs that were first sent before every vat was of 0.6, and refunded, were paid by the repeat at the other escrow. The settlement README states that limit.

A third storm, after the fixes, broke no check of money. Its judge still counted receipts, which the escrow no longer sends. It also showed that a new
arbiter refuses its first `open` while any ledger of its escrow is silent.

After the fixes, a fourth upgrade held, with 2,209 IDs. So did two runs of the [recovery load](one-rig.md) with backups of escrows and ledgers, and three with emptied kernels.
Its `upgrade` mode ends with `unlisted_deals` raised, since it does not call `exclude`.

Not tried on real processes: three copies, and full disks.

## The judges and fault tests that had changed

| Change | Verdict |
|---|---|
| The drill takes the escrow's own words for a lost connection | As strict: it still needs a lost disk on that operation's path. |
| The witness takes an error in place of a refund | As strict: it needs a payer's ledger that was lost or full, or a closed one, and no record. |
| The witness lets a released settlement leave no record | Looser: it does not check that the payer held nothing, or what that ID's repeat gets. It still checks that no leg was entered. |
| `direct_legs_do_not_commit_on_a_hold_whose_ledger_is_silent` was deleted | Such legs now commit as a teller's do. That is safe only if the ledger reopens after that escrow's `connect`, which `reopen` now checks. |
| The full ledger's test fails after a minute with no answer, where it had 120 s in all | It catches a stall as before, but no longer a ledger that only crawls. Its checks of money are as strict. |
| The drill counts receipts only where they are still sent, and allows one object for each recorded teller | As strict |
| The witness takes an error from a ledger that has no `refund`, in a run with an upgrade | As strict, though it does not check that this ledger was still of 0.5 |
| The tests of newcomers, `replace` and arbiters' keys were deleted | They went with their code. elsewhere.rs tests the promise itself. |

For the stricter `reopen`, seven tests now `connect` first, and one that skips the steps on purpose calls `force_reopen`. The witness's storm calls it
if a ledger that lacks nothing asks for a `connect`.
