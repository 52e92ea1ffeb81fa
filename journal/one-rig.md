# The loads' checks move to the witness and the simulator

**Problem.** `lab/known` had seven Python rigs and eleven built modules. Nine cases showed a bug. The other 21 were loads that showed none and ran only on request, so
they rotted. They are whole at commit 510e1094.

| Option | Verdict |
|---|---|
| Port each load to one Python rig | Keeps a fourth test system that nothing runs |
| Delete them, since they find nothing | About a third of their checks were made nowhere else: the rows marked **new** below |
| Move those checks, and delete the rest | Chosen. The compiler now sees them, and CI runs every new judge on doctored records. |

The eight cases that are left share [one rig](../lab/known/rig). That of the test kit's statics became two `known_issue_` tests.

## Where each check went

A *storm*, a *trade* and a *story* are the witness's; a claim of its judges is in quotes. *Oracle* is a check of every simulator seed. Other names are tests.

### record/load, record/strict, record/causes and clients/keys

| Check | Now |
|---|---|
| Once, in send order, in line order, behind pipelined calls; a failed crank or a refusal leaves nothing; true results and effects | Storm: `judge/calls.rs`, `outcomes.rs` |
| One outcome for all holders; the causes of `Overdue`, `PeerRestarted`, `Cycle`, `Abandoned`, an expiry and a late resolver; no doubt without a loss | Storm: `outcomes.rs` |
| Identity, late drops, collection, audits | Storm: `references.rs` |
| A key has one outcome, within 60 s; reuse is refused; no diary is stale or erased | Storm: `clients.rs` |
| Errors are the documented ones; an unread key is in doubt | **New.** Storm: `clients.rs`. An error that lacks a field does not parse. |
| No look-up is stale; a repeat is not told "did not run"; a pending key is known | **New.** Storm: an onlooker asks about half of the keys, at any copy |
| No status, balance or summary is stale; lines are in real-time order and never overdrawn; only open settlements hold money; "timed out" and "insufficient" are true | **New.** Storm: `reads.rs` |
| Legs match outcomes; conservation; mandates' nets; `outcomes` and followers; early answers; nothing left held | Storm: `money.rs` |
| A condition decides; no alarm outlasts its cause | **New.** Trade |
| A mandate's limit and a teller's scope | `a_mandates_bounds`, `what_a_client_holds` |
| A cut ledger freezes no one else's money | `a_cut_that_outlasts_the_timeout`, `a_cut_at_any_step_frees_the_other_leg_and_half_applies_nothing` |
| `QueueFull` has a cause; begun work has room | Storm: "only a full disk or a long wait turns a call away", "a call that has begun has room to finish" |
| With no fault, no refusal; a flood's confirmed calls ran and its refused ones did not; timers are never early, or 15 s late | `a_burst`, `an_overload`, `a_flood_of_timers_and_drops` |
| Giving up; a URL at another kernel; `Revoked`; empty and old stores; cold rows are kept | `a_cut_past_the_real_deadlines`, `forged_names_and_urls`, `an_empty_store`, `a_backup`, `aged.rs` |
| No log tells of a panic, a repair or a fence | **New.** Storm and trade |
| A revoked URL gives and runs nothing; calls to a promise's URL keep their order | `turns_and_a_revocation`, `a_call_to_a_promise_keeps_its_order_with_calls_to_the_object_that_it_stands_for` |
| A library's "did not run" is true, through restores too | `clients/scenarios`, `a_call_that_was_open_in_a_backup_is_never_told_that_it_did_not_run` |
| All of that with four copies, a loss in a majority, kills in a refill, and slow or full disks at every copy | **New.** The storms `four` and `compounds` |

### money/recovery, operator/chores and operator/upgrade-load

| Check | Now |
|---|---|
| An ID is paid whole or not at all; answers, rulings and statuses agree; questions; keys; errors' causes; holds, mandates, balances, conflicts, followers, alarms, audits; each recovery ends | **New.** `trade restores`. The seed chooses tight limits, old backups or pruning, and keeping the incarnation. |
| The same with emptied kernels | The storm `losses`, `any_parties_are_lost_at_any_step_and_each_id_is_paid_whole_and_at_most_once` |
| After each of eleven chores a payment goes through, and no `check` is critical | **New.** `trade chores` |
| The same books through an upgrade, leaders first or last, and a ledger's restore from the earlier release's backup | **New.** The trade in `upgrade` |
| `apply` adopts what 0.5 made; a cancelled old call; legs that name roots; a move before the vats' upgrade | `what_an_earlier_release_made_is_named_and_neither_blocks_the_rest_nor_is_guessed_at`, `a_settlement_that_old_code_began_is_cancelled_and_refunded`, `what_0_5_had_connected_may_be_named_by_its_mandate_after_the_upgrade`, `a_stored_network_that_starts_as_a_copy_is_confirmed_and_put_right` |

### clients/contract

| Check | Now |
|---|---|
| Redirects; spellings; integers, depth, sizes and references at their limits; a hang-up; `cancel`; a pending look-up; no plain port off loopback | `redirects`, `a_repeat_is_told_by_what_its_arguments_mean`, `each_limit_admits_its_own_value_and_refuses_the_next`, `each_mistake_is_named_over_http_and_on_a_stream_and_changes_nothing`, `a_call_that_came_whole_runs_though_its_client_hangs_up`, `an_id_used_again_after_a_cancel_never_gets_the_old_reply`, `only_the_kernel_can_say_that_a_call_is_pending`, `without_tls_the_port_opens_only_on_loopback` |
| The longest method, key and body are taken; odd keys; lines with no usable ID | **New.** `limits_of_the_port` |
| Keys belong to a URL; revocations, promises' URLs, terms, leases and pins through failovers | **New.** `urls_through_failovers`, `leases_through_failovers` |
| A library follows a failover; certificates are renewed, or kept if the new one is junk | `test_open_calls_move_to_a_later_leader_with_no_timeout`, `test_under_tls_only_a_trusted_kernel_is_called`, `a_certificate_is_warned_of_before_it_expires_and_its_renewal_is_loaded_unasked` |
| The lengths of IDs, legs, openings, pages and deals' names; a deal's parties' methods; a silent question | **New.** `limits_of_the_examples` |
| Overflows, facets, strangers as tellers, currencies, another escrow's repeat, revoked mandates, pruned IDs, late replies | `what_a_client_holds`, `currencies_and_conditions`, `a_leg_by_every_route`, `a_mandates_bounds`, `a_pruned_id_cannot_pay_twice_by_any_route`, `a_question_outlasts_a_crash_and_is_answered_once_or_runs_out_of_time` |
| Of a release and a refund at once, only the outcome succeeds | **New.** Trade |
| A commit for a retired ledger: its alarms, `gone`, `resolve` and pruning (M22 to M24, M32, M40) | **New.** `a_commit_for_a_retired_ledger` |

### The others

| Load | Check | Now |
|---|---|---|
| core/ties | Fates of sends, dead letters, stretches, relayed promises, garbage | Storm; the oracle's `delivery`, `atomic cranks`, `outcomes` and `garbage` |
| | A watcher hears once, exactly if the object broke. The oracle checked only "only if". | **New.** `a_watcher_hears_once_of_each_object_that_is_revoked_and_of_no_other` |
| | Maps match a model | The oracle's `state`; **new** for the SDK, `maps_read_like_their_model_through_errors_and_restarts` |
| | A second process on an old backup answers no one | `a_second_process_with_the_same_key_is_fenced_and_the_first_carries_on` |
| core/loom | Long values arrive whole and in order through promises; rings stay while held | The oracle's `integrity`, `order` and `outcomes`; `no_send_overtakes_the_values_of_promises_that_a_full_step_passed`, `a_cycle_whose_one_holder_keeps_moving_survives` |
| core/moving-queues | Order, through crashes | **New.** `a_long_queue_keeps_its_order_as_it_moves_on_from_promise_to_promise` |
| core/ways-out | `Cycle` exactly if there is no way out | **New.** `a_tree_of_waits_is_rejected_as_a_cycle_exactly_if_it_has_no_way_out` |
| core/partings | Handoffs through retirements, restarts and moves | **New.** `hundreds_of_references_outlive_a_retirement_between_their_home_and_two_kernels_that_handed_them_on` |
| core/twins | One store goes on | `a_backup_that_is_started_beside_its_idle_original_takes_its_place`; **new**, `one_of_the_two_goes_on_over_uneven_links_and_beside_a_retirement` |
| core/shared-bodies | Each key has its own value, for its time | **New.** `keys_that_share_long_values_each_give_their_own_through_restarts_and_then_expire` |
| core/short-rows | Rows wait for room, and are stored once | `notices_wait_to_store_long_rows_until_there_is_space`; **new**, `a_vat_that_is_terminated_while_it_waits_for_room_leaves_another_to_store_each_row_once` |
| record/full-disks | 4,000 open settlements end on a full disk | **New.** `open_settlements_at_a_full_escrow`, `open_settlements_at_a_full_ledger` |
| clients/feed | The manual's `feed.py` through restores in any order | **New**, beside the library that it needs: `test_each_database_equals_the_statement_and_keeps_what_was_taken_back` |
| money/late-refusals | Its three refusals | **New.** `a_restored_escrow_with_a_full_link`, `an_escrow_restored_from_before_its_ledgers`, `a_commit_for_a_retired_ledger` |
| money/installed-by-0-4 | The module runs on | **New.** `a_later_module_that_the_program_of_0_4_installed_runs_on_after_a_restore`, which erases the rows that 0.4 did not write |
| vats/revocations | No key or `apply` runs twice across revocations | `a_repeat_by_a_vats_name_does_not_run_again_once_its_url_is_revoked`, `a_repeat_by_a_vats_name_does_not_run_again_while_it_is_open_at_any_earlier_url`, `a_call_that_was_given_up_must_end_before_another_is_made_for_its_reference` |

## What is narrower

Each check above is still made, but not under every condition that a load could make.

- No random load on real processes has failing syncs, a real small file system, cuts that drop packets, or client libraries. The simulator has the first two, and single tests the rest.
- Nothing runs the program of 0.4.0, or this release's modules on the program of 0.5.0. The simulator speaks the earlier protocols.
- "No refusal without a fault" is checked on one burst, and not between the faults of a long run. A refund's reason is recomputed for timeouts and funds, and not for a mandate's limit.
- A repeat's "did not run" is caught after an outcome, and not after a mere "pending". A library's failover has no limit of 2.5 s; `failovers` times the kernel's.
- A watcher's "exactly once" is drawn at random for revocations. Ended vats and incarnations have single tests.
- "No settlement times out early" has the 50 ms of slack that the storm gives other spans, where the load had none. The least margin in 7,498 timeouts was 4 ms, too near for CI.
- A replaced machine in `trade chores` keeps the old one's address.

## Each can fail

CI doctors a storm's record and a trade's books once or more for each new claim. The new tests met these planted bugs.

| Planted | Failed |
|---|---|
| No notice for an object that is already broken; no embargo; a race is traced as a join; claims end with a retirement; keys never expire; withheld calls are forgotten at a start; no fence; a stored module is not read; a walk skips its first key | The seven new scenarios, the test of 0.4's module and that of maps, each for its own |
| The longest key is refused; 5,001 accounts are opened; outcomes expire at once; a deal's alarm is never cleared | `limits_of_the_port`; `limits_of_the_examples`; both stories of failovers; `a_commit_for_a_retired_ledger` |
| Vats are not told of a restore | `trade restores` and `a_restored_escrow_with_a_full_link`, but not `an_escrow_restored_from_before_its_ledgers` |
| A full disk stops begun work's sends | `open_settlements_at_a_full_escrow`, but not that at a ledger |

No bug was planted for `trade chores` or the test of `feed.py`.

## What had rotted

| Symptom | Wrong was | Why |
|---|---|---|
| contract, M24: `overdue_hold` outlasts `resolve` | The check | It looked once, at once. The ledger clears a deal's alarm at its next search for the escrow. The story waits for that. |
| contract, M22 and M40 | Not found | They held in the one run at 510e1094, and hold in the story. |
| money/recovery: "a key had two outcomes" | The check | It compared the Python library's texts, which rightly say "in doubt" for "did not run" after a lost try. The trade compares the kernel's own answers. |

## What the moved checks found

- [An older notice replaced a newer](bugs/older-notice-replaced-a-newer.md), in `trade chores`. The whole witness also found [a vat that shed nothing](bugs/vat-that-ran-aside-shed-nothing.md).
- "Only open settlements hold money" failed in 4 of 11 storms of one seed. A try that a move or a restore drops gets its error while its ledger has yet to hear, and its hold was seen up to half a second later.
  The load never met that, since it moved no store. The claim now passes over those tries; "no money stays held" still covers them.

Two of my own first judges were wrong. A status was compared with what the client was told, which may rightly be "pending"; it is now compared with what the escrow keeps.
And the onlooker broke "a refusal is not recorded": a call that was called pending keeps its refusal, as the manual says. The claim now allows that, only for a key that was looked up.

## The whole witness

| Programs | Held | Did not |
|---|---|---|
| 510e1094 | 70 of 72 | `line_order_in_an_overload`, since fixed. `a_spared_follower_takes_over` could not set its stage at a load of 55. |
| 105f4064 | 86 of 86 | |
| 89217346, at the lowest priority and a load of about 100 | 85 of 86 | The storm `compounds` with seed 1, in 12 checks |

**That last failure looks like the judge's.** While all three disks of a kernel were full, pipelined calls that it had sent were rejected as `OutboxFull`, "did not run". That effect was true, and no other claim broke.
The judge allows only `QueueFull` there, while the [reference](../docs/reference/errors.md) allows either code for a full disk. By reading, a full disk declines a forwarded call with `OutboxFull` if its outbox, of 200 entries in a storm, is full too. The storm was not run again, and the judge is unchanged.

## The rigs grew back

By 0.8.0, cases had brought their own rigs again: four designs, in six files. The five grouped cases moved to `rig/net.py`, which the load uses, and four files went: 1,072 lines for 246.
Each moved case still shows its bug, and its control is right. Their kernels now have that rig's 256 MiB.

`rig/rig.py` remains, with three cases. [A patch](alternatives/last-rig.patch) moves those too, and they and their controls went as before. It was not applied, since the outside cases of 0.6.0 in
three groups import that file from the checkout. Without it they exit with 1, which reads as a bug.

The drill, the witness and the benchmarks are still three harnesses, and the Python library's tests have a `cluster.py` that `lab/cores` shares. `net.py` and `rig.py` have no type annotations.
