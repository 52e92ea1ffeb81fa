# An independent reading of the last changes before 0.8.0

It covers the commits after 767956dd. The Rust judges were read, and not changed.

## Tests that were changed

| Test | Verdict |
|---|---|
| `World::insist` | As strict. The test was wrong: [recovery](../docs/reference/recovery.md) documents that error, and the test took `pending` in its place. A refund or any other error still fails it. |
| `a_cores_commits_add_up_…` | **Weakened:** it took any refund of any settlement. It now expects `not_allowed` exactly where two names are used. |
| The expected failure of E42 | **Loose:** any failed `assert_eq` met it. It now expects its own words. |
| The tests of E39, E40, and `join`'s limit | Stricter. The system was wrong. |
| `a_voter_that_has_stopped_cleanly_repairs_…` | Its timing changed, since a token now lapses and that test's minute is 2 s. Its token has the real 10 s. |
| The drill's faults wait for a backup; a killed driver's half line is dropped; `chains.rs` uses its thread's clock | As strict. The harness was wrong. |

## Races with changed answers

None was found. The changes since 8417f7a7 to the escrow's and the banks' answers, and to the copies' tokens, were held against the tests that restore or restart real processes. The copies' other changes of timing were not. These suspects then passed, mostly on a crowded machine:

| Suspect | Runs |
|---|---|
| `each_kernel_in_turn_is_restored_…`, at 3c26dd30 | 60 |
| The three ISO 20022 tests with restores, for the state `unknown`, at 3c26dd30 | 8 each |
| `a_dead_copy_is_voted_out_…`, for the wait of 15 s, at 1bbc2880 | 12 |
| The drill's two tests of restored disks, for W69, at 3c26dd30 | 16 each |
| The witness's storms of one copy, for refunds' reasons, at 64764a90 | 12 |
| CI's four commands of lab/load, at 64764a90 and 3c26dd30 | 25 in all |

`wiped_and_restored_disks_…` can still fail on W69, since its judge ends an outage at the last `connect`.

## Excuses

| Excuse | Against the documents |
|---|---|
| The load: a key that is used again after a restore | Right |
| The load: a return that is refused for its deadline | **Was too wide:** it passed after an earlier try had paid and been left in doubt. It now goes by the lines, and a forgery shows that. It still passes if a later try may be the one that paid, or if the earlier one was refunded unanswered. |
| The drill: N1 | **Wider.** A fault counts if it touches the first 1.5 s, where N1 needs silence for the whole first second. And old answers pass until the new incarnation, where the promise ends them at first contact. |
| The comparison: `between` | **Wider.** Any span passes, with no restore, even one that lacks the line's time. |
| The comparison: a repeat's times | **Wider.** Any earlier time passes, with no restore. |
| The comparison: `unknown` | **Wider.** Any earlier restore of that escrow will do, even in another story. The reference allows it only if no ledger has the code, so this would pass [such a bug](bugs/keeper-lacked-a-refunds-code.md). |

## Sentences that promise less

| Now | Reason |
|---|---|
| A clean stop spares two voters the wait only for 10 s, and only with a token. The third may wait 15 s more to vote, though the promises still say "until the first has caught up". | [Given](bugs/stop-token-outlived-a-run-elsewhere.md) |
| A settlement that moves a core's account one way by two names is refunded. | [Given](bugs/legs-by-two-names-changed-places.md) |
| `expel` fails while another hub is away, with `admit_members`. | [Given](bugs/dropped-bank-paid-at-an-open-hub.md) |
| A new incarnation drops clients' calls that have no key. | [Given](bugs/keyless-call-in-a-backup-ran-again.md) |
| A return may need its `payer`, and a pacs.004 its key. | [Given](bugs/repeated-return-took-a-later-payment.md) |
| A restored escrow may wait on the ledger beside it. | [Given](bugs/escrow-gave-up-the-backup-that-its-ledger-needed.md) |
| A core's library and an ISO 20022 worker of 3ff6ef27 fail on the state `unknown`. | [Given](bugs/released-offer-was-pending-after-a-restore.md) |
| Each arbiter must be upgraded at once after its escrow. | Only here: an earlier one cannot decode the code `unknown`, which [ended a wrong answer](bugs/refund-changed-its-code.md). |
| The README admits E42, E43 and A6, and gives lower speeds for payments by name and longer waits. | Those rows, and [performance](../docs/performance.md) |
