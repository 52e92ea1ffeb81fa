# The outside cases, and upgrades, for 0.8.0

Each case shows one old bug on real processes. All ran twice, on a machine of 32 cores with a load of 60 to 170.

| Cases | `b07b7063` | `1593d9a3` |
|---|---|---|
| The 21 that were found in 0.7.0, and their 20 controls | Right; one control's result was not kept | Right |
| The 291 of 0.6.0 that were right in 0.7.0, unchanged | 281 right, one of them on a rerun | 283 right |
| The rest of those | One new bug, one slow run, and eight with outdated steps | Eight with outdated steps |

## Those that were not right

| Case | What happened | Since |
|---|---|---|
| stress/10 | [A new bug](bugs/constants-outran-the-first-crank.md): its TypeScript vats could not be deployed. | Fixed, and right |
| assumptions/16 | A restore lacked the last 6 s of work, where 2 s are promised if the archive answers within 1 s. Its bucket is a Python server that sleeps for 0.8 s, and the load was about 130. How long it really took was not measured, so that cause is not shown. | Right in four later runs, which lost 0.4 to 1.0 s |
| design/01 | It could not run: an assertion about its totals, which must all come within 120 s, failed. That was not traced. | Right in two later runs |

## Outdated steps

Each is right with its change, and so is its control. No check was changed. These changes have had no second reading.

| Case | Change | Why |
|---|---|---|
| clients/06, recovery/04, 14 | `url keep --yes` after the restore | Without a whole list of revocations, a restore suspends URLs. |
| operator/05 | The same, and `--at` in its control. Unchanged, it is right only when `restore` asks for a stream. | An archive whose end is unknown needs a time. |
| banks/17 | The agreed leg names its `ledger`. | `agree` refuses a leg that could mean several. |
| operator/07 | The network file has `copies = 1`. | A single copy that leaves its machine must be asked for. |
| record/04 | It repeats `accept` while the error says to. | A timeout is no longer a refund there. |
| copies/04 | It stores five times as much. | The refill was over before the pause. |
| user/26 | It reads `c-vats.md`. | The manual's chapter was renamed. |

All but the last two are rows of the [changelog](../CHANGELOG.md).

## Upgrades from 0.7.0

`lab/load/run --copies 3 --faults upgrade` begins with a directory, three hubs and three banks on 0.7.0. It restarts 18 copies and upgrades 16 vats, under the load and its judge.

| To | With | Requests | Other faults | Broken claims |
|---|---|---|---|---|
| `b07b7063` | Bursts of settlements | 84,456 | None | None |
| `7071418c` | Also bursts of payments | 33,160 | 57 | One. Five repeats with another reference were called committed, each by a bank that still ran 0.7, which has that bug. The load now sends those only after the upgrade. |
| `c5aa49a9`, with spaced lots | The same | 36,787 | 67 | None |

With `rollbacks`, one machine of each kernel also goes back to its earlier program and store, in the middle and after the end: 12 in a run, with both kinds of burst.

| From | To | Requests | Broken claims |
|---|---|---|---|
| 0.7.0 | `64764a90` | 84,073 | None |
| 3ff6ef27 | `64764a90`, with the copies of `137da097` | 60,417 | None |
| 0.7.0 | `3c26dd30` | 66,360 | None |
| 0.7.0 | The same, amid 109 `plain` faults | 46,873 | None. A first try, on a machine at a load of 200, did not end within the rig's 900 s. |
| 0.7.0 | `9de7b32c` | 72,567 | None |
| 3ff6ef27 | `9de7b32c` | 71,752 | None |

Case core/01 waits for three sound copies after its rollback, which is the bug that it shows. With that wait allowed to end after 10 s, it is right, so is its control, and it still shows 26 crashes on 3ff6ef27.

`vatkeep-witness upgrade` held in all seven parts on that last program, with one copy and three. In one run with no load, two upgraded hubs were then linked: repeats paid nothing, and both windows were right. No webhook worker was taken through an upgrade from 0.7.

The guards for 0.6 stay. It offers the same protocol name and preface as 0.7, so no handshake can refuse it.
