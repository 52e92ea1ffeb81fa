# The independent check

The simulator and the drill were written beside the kernel, from the same understanding of it. This check was written
afterwards, by a model that wrote none of the product, from the contract and the manual. It has two halves: reading the
code for ways that a promise could break, and `lab/witness`, which tests each promise on real processes.

## The promises that were listed

[Guarantees](../docs/promises.md) is the list. It comes from the contract's eight promises, its table of open
promises and its rules for lost disks, and from what the manual adds: keys and line order (`clients.md`), the four
promises of three copies (`copies.md`), rollback, replay and watches (`writing-vats.md`), backups and full disks
(`storage.md`, `operations.md`), and the example escrow's README. `vatkeep-witness --all` prints each claim as it is
tested.

Left to other tests, because a client cannot stage them: a peer that sends nonsense. Clock jumps, flipped bits and
memory limits were left to them too, until 0.4.0. Speed is left to the benchmarks, including the 60 s at a backlog of 8 million.

## How it judges

The hard part is knowing the truth without asking the kernel. Three ways were considered; only the last was built.

| Way | Why not |
|---|---|
| Compare with a model of the kernel | A second kernel, likely to repeat the first one's misreadings |
| A fixed operation for each promise | Misses combinations, such as a failing one-way send on a promise whose relay restarts |
| Random plans, and diaries | |

A client sends a tree of calls that says how each one must end. The vat acts it out, and writes a line in the same crank
as each run, send, refusal and outcome. The judge needs no model: it knows the plan, and checks that everything anyone
was told agrees with the diaries. Each run draws a nonce and returns it, so an answer that left early and was then
erased does not match the second run.

A wiped kernel takes its diary with it, which would excuse almost anything. So it is cut off first, read, and only then
wiped. "Did not run" is therefore checked against lost incarnations too.

## What it found

| Finding | Found by | Result |
|---|---|---|
| An escrow restored from a backup refunded a settlement that it had committed in the lost history, and released a leg in its own kernel | reading | Fixed: vats can read their incarnation, and the escrow lists every leg undecided. Story `a_restored_escrow`. |
| With 300,000 calls rightly waiting, a new promise cycle was not rejected in 60 s. Waiters were traced oldest first, with long rests. | reading, then story `a_cycle_in_a_crowd` | Fixed: new waits are traced first |
| A promise that was already due for `Overdue` or `PeerRestarted` became `Abandoned` if its vat dropped the resolver first | reading | Fixed |
| Reusing a settlement's ID with the same accounts and amounts at other ledgers was answered `committed` | reading | Fixed: the escrow compares fingerprints of the ledgers |
| A promise cycle is not found while its tracer cannot reach every kernel on it directly, though every link that it waits on is up | reviewing a change to the simulator, then story `a_cycle_beside_a_cut` | Fixed: traces are relayed along the cycle. The change had hidden this by retiring a kernel everywhere before the closing checks, and was narrowed. |
| An arbiter's deal whose ID had already been used at the escrow showed its seller that other settlement as funded | reading | Fixed: each deal has a settlement ID that no one else can take |
| The manual said that `first` gives the first promise to settle, and did not say that a watch keeps its watcher alive | reading | Corrected |

The storms found nothing wrong with the product. Two early failures were the check's own mistakes: a new actor was
called before it had met the others, and a story imaged an "old incarnation" while it still ran, so that it was fenced
instead of refused.

One wrong guess: the judge at first excused unequal references after a lost disk. Once the kernel kept the names of
broken references, the excuse was removed, and the storms still passed.

## Can it fail?

`tests/witness/doctored.rs` makes one change at a time to the record of a sound run, and requires a named claim to
break. Each bug in `lab/planted/` was also built into the kernels and run with `storm crashes --strikes 30`: the two about
syncs at dcac732, and the rest at e280834.

| Planted bug | Caught as |
|---|---|
| accept a duplicate | 126 of 19,981 calls ran twice |
| skip a rollback | 3,817 lines from cranks that had failed |
| honour a stale drop | 138 of 8,397 passed references reached nothing |
| skip the second pass | garbage was left; no live object was seen to be lost |
| release before sync; acknowledge before sync | a kernel that had lost no disk was fenced |
| discard on giving up | the storm could not finish; in `a_cut_past_the_real_deadlines`, a call never settled |

The last three stop the storm before there is a record to judge.

## Results

While the product was still changing, 74 storms of 40 faults each held, at 400 or 600 requests a second. Three more, all
`storm copies --seed 44`, did not finish. Two said that the machine's disk was full. The third ran minutes later, and its
reason was lost with the rest of its output, so it is unexplained. That seed then held 8 times, and 15 other seeds of
that storm held.

The last runs were of the whole check, `cargo run --release -p vatkeep-witness -- --seed N`, which tests 115 claims.
Each took four minutes on a shared 32-core machine, and each passed all 17 stories and all three storms.

| Commit | Seed | Faults | Requests | Checks in `crashes` | in `losses` | in `copies` | Broken |
|---|---|---|---|---|---|---|---|
| 09a20e6 | 1 | 120 | 64,093 | 553,582 | 464,486 | 576,231 | 0 |
| 09a20e6 | 2 | 120 | 67,569 | 582,495 | 474,929 | 616,340 | 0 |
| 09a20e6 | 3 | 120 | 61,488 | 546,012 | 454,547 | 585,541 | 0 |
| 43bef05 | 4 | 120 | 62,115 | 546,230 | 385,405 | 612,111 | 0 |
| 43bef05 | 5 | 120 | 64,566 | 524,398 | 470,999 | 634,076 | 0 |

## After the changes for speed

The first release, 7d02813, was followed by changes to admission, pacing, fuel, elections and the row format. The
check was extended by a model that wrote none of them. The manual's new promises gave 19 more claims,
134 in all, and a storm, `crowds`, whose clients are refused all the time.

To see whether the new stories can fail, each was also run on the first release's program.

| Story | Claims | On 7d02813 |
|---|---|---|
| `a_burst` | 30,000 calls that gather in a pause wait, and run in order | 24,184 refused |
| `an_overload` | A refusal never runs, a repeat shares its first try's answer | 859 of 3,118 repeats refused |
| `repeats_at_a_full_door` | The same, when the queue is full | 760 of 1,000 refused |
| `an_incarnation_that_is_proved_old` | One peer's proof fences | Not fenced in 60 s |
| `a_rolled_back_sender_and_a_wiped_peer` | What a lost history may have sent is in doubt | "Did not run", though both calls had run |
| `endless_loops` | 16 ways to loop all run out of fuel | Holds |
| `outcomes_that_expire` | An outcome lasts its time from the call's end, across a crash | Holds |
| `a_flood_of_timers_and_drops` | 30,000 timers fire once and in time, and their drops arrive | Holds. Its latest timer was 0.7 s late; with pacing, 1.6 and 2.5 s. |
| `failovers` | The times in `copies.md` | Holds for an idle leader; a busy one was not tried |

**One promise was broken.** The manual said that a repeat shares its first try's answer. But calls were indexed by key
only once the queue was slow, so a repeat that found the queue full was told `Busy` and "did not run", while its first
try waited ahead of it and then ran: 269 of 1,000 pairs. Nothing ran twice. `an_overload` had passed, since it never
fills the queue; the case was found by reading, and then staged. Every waiting call is now indexed (93d12b6).

### Upgrading the program

`vatkeep-witness upgrade` deploys the first release's modules on its program, and replaces that under load, with faults
between the steps. Each kernel is cut off for 2 s first, and had 540 to 1,170 entries to send and 140 to 320 suspended
calls. The storms' judge reads the record, and the upgrade excuses nothing that a restart does not. With one copy, the
earlier program must then refuse the store. With three, one kernel also loses its only upgraded copy while that leads.

It does not cut power, since the shipped program has no faulty disk, and its backlog is far short of 8 million.

### Tests and benchmarks that changed

| Change | Verdict |
|---|---|
| The simulator has one 60 s limit again, and no longer spreads retirements or excuses a false "did not run" | Stricter |
| It allows "state lost, in doubt" for a call to a forged name, made on a promise or before its sender restarted | Looser, and sound: the kernel cannot tell a forged earlier incarnation from a lost one, and doubt is the safe answer |
| It allows "vat terminated, did not run" for a call that a rolled-back single copy later ran | Looser, and a real limit of one copy, which the guarantees now state |
| It allows one unknown pinned URL for each lost answer to an import, not each request | Slightly looser, and only after a lost disk. Other lost URLs are now found and revoked. |
| The drill's rolled-back disk keeps its lock file by another route | The same fault |
| The backlog benchmark renames a follower's store, where it deleted it | Fair, as a lost machine deletes nothing on the others' disks. But figures from before and after do not compare. |
| `vatkeep-lab` itself has the new allocator, and keeps off the interrupted core | Its clients and proxies gain too, so a shorter wait is not all the kernel's |
| `bench storm` kills all of a peer's copies before it wipes any | The same fault, without elections among the doomed |
| The limits of `drop-storm` and `release-storm` were set after measuring | They guard a gain, and prove none |

At 6b1d59f, `lab/planted/run --sim-only` passed the clean tree and caught all seven bugs, each by seed 4. The last
changes to the oracle came later, and it was not run again.

### Results

Before the last product changes, ten storms and three upgrades held. The last runs were at 7f70f95, all three at once on a
shared 32-core machine, and took six minutes. Each whole check passed all 26 stories and all four storms.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 201 | 160 | 87,536 | 2,134,712 | 0 |
| The whole check | 202 | 160 | 84,492 | 2,151,558 | 0 |
| `upgrade` from 7d02813 | 203 | 88 | 53,717 | 1,466,826 | 0 |

Another copy led about 0.1 s after a kill, 0.4 s after a busy leader was paused or cut off, and 0.6 s after an idle one was.

## After the changes to backups, rests and seals

The check was extended again at 09ba646, by a model that wrote none of those changes. Seven stories were added. Each
was also run on one build that had six changes, to see whether it can fail.

| Story | Claims | At 09ba646 | With | It gave |
|---|---|---|---|---|
| `a_backup_at_a_busy_leader` | A backup holds what only the followers had synced, and restores onto three copies | Holds | 94e1a59 reverted | 137 of 466 confirmed calls missing |
| `a_replaced_copy` | Replacing the leader under load loses nothing, and another disk may then be lost | Holds | The old copy never removed | No answers for 60 s |
| `a_new_incarnation_of_three_copies` | Asking at each copy begins exactly one | Holds | Followers that keep the request | Further incarnations |
| `redirects` | A follower sends a plain HTTP call to the leader, never to itself, and does not run it | Holds | 1ba25b8 reverted | A 307 where 503 was due |
| `a_backlog_of_long_messages` | Up to 1.5 MB each, through a cut, a kill and a reset, beside a short queue: once, in order, not refused, in 60 s | Holds, in 1.4 s | No batch of 1 MiB sent | A hang |
| `a_backlog_through_a_narrow_window` | The same, with windows and batches of 4 KiB | Holds, in 3.3 s | The same | A hang |
| `a_call_behind_a_resting_vat` | A call whose own link is up settles in 60 s | **Broken: 64.6 s** | 705165d reverted | Holds, in 10.4 s |

**One promise was broken.** A vat is sent 10,500 short messages, and each makes it send 400 kB to a peer that is cut
off. That fits the default outbox. From 705165d the vat was held to 64 MB a second even behind a cut, so its queue
lasted over a minute, and a call from a healthy peer waited at the end of it. The rest is not counted in the vat's average
cost, so the queue was not shed either. The call got its true result, late. Since 4ccb6fb and bba57eb, a vat with a long
queue rests little behind a cut, and the story holds, in 16.6 and 17.0 s.

The check stopped at that failure, so the storms, the earlier stories and `upgrade` were not run at 09ba646. No story
stages a flood of drops that lasts over 15 s, the alarm for a replaced copy that still runs, or the `backup` command's
refusal at a deposed leader.

### The storm benchmark's repairs

During the repairs, `bench storm` gives its 300 peers stand-in disks and half of the cores. This was judged by reading.

**It is as strict on the hub's own work, but for one flaw.** The hub and the bystanders' ledgers keep real syncs, and
have half of the cores that they had in the calm. The closed loop, the planted differences, the checks of answers and
the limit are unchanged. What has gone is a disk and cores saturated by other kernels, which the requirement does not ask
for, and under which a bare probe missed the limit. So it is an easier test of the machine, and no longer shows the hub
on a saturated disk.

| Point | Verdict |
|---|---|
| The bystanders' window closes after `Apart::end`, which gives 600 orders with the load already off | The flaw: calm swaps dilute the p99, and `repair_s` includes that time. Mended in 49e7ad2, which closes the window first. Figures from before it include that time. |
| `repair_calls_per_s` has no floor, so a slower hub gets a lighter load | As before. Give the rate with the figure. |
| 4.8 ms against 2.2 is a ratio of 2.2 | It meets "within 5 ms", and not "within 2". The limit is on the worst phase, not only the repairs. |
| `--crowded` still runs the peers on the faulty disk's wrapper, as every phase now does | Nearly the old test. Its miss should stay in the docs, beside the new figure. |

## After the fix to rests

The whole check was run at bba57eb, by a model that wrote none of the product. The three runs went at once on a shared
32-core machine, and took six minutes. Each whole check passed all 33 stories and all four storms, 146 claims in all.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 301 | 160 | 90,721 | 2,237,685 | 0 |
| The whole check | 302 | 160 | 84,271 | 2,089,335 | 0 |
| `upgrade` from 7d02813 | 303 | 88 | 49,864 | 1,383,006 | 0 |

**The same promise was broken beside a slow link, until 5e8c584.** The first fix spared a long queue unless the outbox
was crowded and its link was up. `rest_each_us` took such an outbox to be draining, however slowly it did, and imposed
the whole rest.
This was found by reading, and two stories were added for it. In each, the vat's link to one peer carries 10 Mbit a
second, and a healthy peer calls the vat over another link.

| Story | The vat sends | At bba57eb, once | At 48e596c, twice |
|---|---|---|---|
| `a_call_beside_a_slow_link` | 10,500 messages of 400 kB | **Broken: 64.6 s** | Holds, in 12.1 and 12.9 s |
| `a_call_behind_many_short_sends` | 5 million short messages, 500 a crank | **Broken: 84.6 s** | Holds, in 2.0 s both times |

Both loads fit the default outbox, and both calls got their true results. The rest by bytes dates from aba6c42. The rest
of 20 µs an entry is in the first release too, where these stories were not run.

The fix applies the 2 s test of the vat's queue while the link is up too. This check did not measure its effect on
memory, or on other calls' waits during a drain.

## After the last fixes

The whole check was run again at 48e596c, by a model that wrote none of the product. The three runs went at once on a
shared 32-core machine, once each, and took six and a half minutes. Each whole check passed all 35 stories and all four
storms, 146 claims in all. No promise was broken.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 401 | 160 | 82,681 | 2,086,302 | 0 |
| The whole check | 402 | 160 | 83,446 | 2,136,133 | 0 |
| `upgrade` from 7d02813 | 403 | 88 | 49,711 | 1,401,701 | 0 |

### Hurrying a late drain

48e596c judges a drain by its rate since the start. No story stages a drain that is long enough to test that, so
`schedule/hurry.rs` was read, and its two versions were run on each other's unit tests and on made-up samples.

The new tests are stricter about links that are being reset: with a reset in every second sample, the earlier code takes
61 s and fails. They are looser in three ways. A late drain may go unhurried for 4 s, not exactly 2. Hurrying must end
within three empty samples, not two. And no test checks the verdict at every second. The new code fails two of the
three earlier tests, since it starts and stops one second later.

These cases have no test, and none was staged on a kernel.

| Samples | Before | At 48e596c |
|---|---|---|
| 8 million fall by 400,000 a second for 15 s, then by 30,000 | Hurried from 17 s | Hurried from 40 s, with 1.25 million left |
| A backlog grows to 4 million in 10 s, then clears in 20 s | Hurried until 11 s | Hurried until 29 s, which costs only promptness |
| A backlog that never falls, sampled every 2.6 s | Not tried | Never hurried: each sample starts afresh |
| A late drain whose links are all missing from two samples in a row | The 45 s start again | The same |

## After the fix to hurrying

be069fd answers the first of those cases: it judges a drain by its last eight seconds. The whole check was run once
more at 4d020d1, which has the same code, by a model that wrote none of the product. It took seven minutes on a shared
32-core machine, and passed all 35 stories and all four storms, 146 claims in all. `upgrade` was not run again.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 501 | 160 | 86,198 | 2,231,405 | 0 |

Still no story stages a long enough drain, so the change was read, and run on made-up samples. **The first case is
fixed**, and has a unit test. The last two remain, and have none.

| Samples | At 48e596c | At be069fd |
|---|---|---|
| 8 million fall by 400,000 a second for 15 s, then by 30,000 | Hurried from 40 s | Hurried from 23 s |
| A backlog grows to 4 million in 10 s, then clears in 20 s | Hurried until 29 s | Hurried until 16 s |
| A backlog that never falls, sampled every 2.6 s | Never hurried | The same |
| 8 million fall by 125,000 a second, and all links are missing at 30 and 31 s | The 45 s start again, and hurrying ends | The same |

Reading found no mistake in the change. Its one unchecked subtraction cannot underflow, since the highest recent sample
never moves back in time, and the new list is bounded by its eight seconds. On 20 million random samples with overflow
checks on, nothing panicked, and the list held at most 8.

## After the second round of changes for speed

495d660 was followed by netting newest first, another XXH3 library, rests between background writes, unsafe buffers in
the SDK and sandbox, and a new `hurry.rs`. They were checked at 5b69efc, by a model that wrote none of them. **No data was
lost and no answer was wrong.** Each whole check passed all 35 stories and all four storms, 146 claims in all, on a busy
32-core machine.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 601 | 160 | 92,856 | 2,397,403 | 0 |
| The whole check | 602 | 160 | 89,845 | 2,308,313 | 0 |
| `upgrade` from 495d660, one copy | 603 | | | | **1**: the earlier program did not refuse the store |
| The same, three copies | 603 | 44 | 28,351 | 806,570 | 0 |
| `upgrade --same-format` from 495d660 | 603 | 88 | 56,591 | 1,598,171 | 0 |

All three findings below, and the looser test, were then put right.

| Finding | Cause |
|---|---|
| The manual says that an earlier program refuses an upgraded store, and 495d660 does not | The format has not changed. The new `--same-format` requires it to run on that store instead, under load, and it does. |
| One `Store::maintain` can rest for many seconds, though a job rests at most 1 s | Each recycled segment is a job of its own. A stop, a reopening, the news of a full disk and a snapshot's next piece wait for them all. A test in `crates/store/src/pace.rs` keeps the case. |
| The fuzz targets do not build on the nightly compiler of 2026-05-19, as they did at 495d660 | On any nightly, the kernel's new dependency `branches` uses an intrinsic, which that one lacks |

One `maintain` after 32 MiB of log, on a disk in memory with a delay for each piece. A snapshot's transfer is given up
after 10 s without progress; that was read, and not staged.

| A piece takes | 1 ms | 2 ms | 5 ms | 13 ms |
|---|---|---|---|---|
| At 495d660 | 0.3 s | 0.5 s | 1.3 s | 2.8 s |
| At 5b69efc | 1.4 s | 2.5 s | 6.1 s | 14.6 s |

**`Create` is logged only for absent keys.** `Table::create` asserts that, and each caller of `create_new` has a fresh
number in its key. A build was also made whose checkpoints first replay their log oldest first, look up every created
key, and afterwards compare every changed row. It found no difference in 25 million creations and 352,000 checkpoints,
68,000 of which had several cuts. It ran `upgrade` from 495d660 (seed 604) and from 7d02813 (606), `storm copies` (605),
and the simulator's seeds 600000..601000 with one copy and 601000..601400 with three. All passed.

**No claim covered replies that are written straight into a vat's memory.** The story `leftovers_in_memory` adds two,
which hold; it was run apart from the whole checks. With the host's writes left unmarked, 46 of 48 later cranks saw
them. Its first version failed by its own mistake: it forgot that a module gets 1 MiB more than it declares.

**One test is looser.** A drain that slows must be hurried after nine slow seconds, where it was seven. The new code
still passes on the earlier test's samples. The other tests of `hurry.rs` are as strict or stricter.

Miri passed eight of the SDK's ten unit tests, among them all for buffers, loans and history, and seven of the testkit's
tests of the SDK, with `branches` taken out. The others were too slow or not tried. It cannot run the guest or the
sandbox, which were read: fuel for each import is charged as before. Still no story stages a drain that needs hurrying.

## After the fixes to that round

The whole check was run once at f310bb1, by a model that wrote none of the product. It took seven minutes on a shared
32-core machine, and passed all 36 stories and all four storms. No promise was broken.

| Run | Seed | Faults | Requests in storms | Checks in storms | Broken |
|---|---|---|---|---|---|
| The whole check | 701 | 160 | 77,268 | 1,962,580 | 0 |

The changes since 5b69efc were read. No mistake was found in the code, and one in the manual.

| Change | Verdict |
|---|---|
| A round's jobs share one second of rest | Sound. Every job that can rest runs inside `Store::maintain`, which resets the count once. The disk's own time comes on top. |
| Prefetching without a library | Sound, with the same addresses as before. It now does nothing except on x86-64. |
| No footprints during a backlog's turn | Sound, since prints are only hints. The pause lasts until the next turn begins, so rows used in between leave none either. |
| `a_drain_that_starts_fast_and_then_slows_is_soon_hurried` | As strict as at 495d660: the same 29 samples, not hurried up to 15 s, and hurried from 23 s |
| Only disks' interrupts choose the core to avoid | Sound, but `operations.md` at f310bb1 still says "the machine's device interrupts". Disks are known by four names, for virtio, NVMe and SATA; with any other, such as Xen's, no core is avoided. |

`upgrade`, the simulator, the unit tests, the nightly build of the fuzz targets and the benchmarks were not run here.
Still no story stages a drain that needs hurrying.

## Version 0.4.0

The check was extended by a model that wrote none of this release. The claims were written from the manual and from the
list of wrong answers that 0.3.0 gave. The examples' source was read too, to look for relatives of those.

| New promise | Where it is checked |
|---|---|
| Each leg once, by any route; two escrows' IDs | `a_leg_by_every_route`; in storms, needless `adjust`s and a repeat of every ID under a new key |
| Cursors after a restore; recovery by the manual | `a_ledger_recovered_by_the_manual`, with a backup taken under load |
| Following and pruning | Back offices in storms |
| Currencies; another `when` | `currencies_and_conditions` |
| A client's references; a mandate's scope, limit and revocation | `what_a_client_holds`, `a_mandates_bounds`; positions in storms |
| A withdrawn key | `a_withdrawn_key`: the leader that withdrew it loses its disk and roster, and six leaders follow |
| A repeated key at a busy or full kernel; `OutboxFull` | `a_repeat_at_a_busy_or_full_kernel` |
| Spans and incarnations through clock jumps | `jumps_of_the_clock`, `a_new_leader_with_another_clock` |
| Alarms, and sound copies | `a_hold_past_its_time`, `a_leg_in_doubt`, `a_follower_with_a_full_disk` |
| A full ledger; a failure of the host; a flipped bit; idle connections | The stories in `machines.rs` |
| Expiry | A third of the storms' errands have one, so "did not run" is checked against the diaries |
| Reads with no sync | A read must show every call that had been answered, and nothing that is later undone |
| Cold reads, sorted runs, and the migration of stores | `aged` |
| Self-repair, clean restarts, hung disks, deaf leaders | New faults in storms |

### What it found

| Finding | Found by | Result |
|---|---|---|
| **Recovery by the manual let a client spend twice.** It connected a restored ledger before putting back its lost legs. Money spent in the lost history could be spent again, and `adjust` then failed for ever. | reading | Fixed: a restored ledger is closed until `reopen`. The story spends again at that moment. |
| **A full disk declined a call that a vat sent to itself to finish begun work**, so a promise was `Abandoned`. The examples' upkeep is such a call. | storms, 3 to 14 times in each run with one copy | Fixed: only peers' calls are declined. Seed 802 then held in all three. |
| A leader handed over as slow, on loopback, when one follower lost it soon after other cuts | `failovers`, 4 runs of 4 | Fixed: one long round trip no longer weighs on the estimate |
| A slow vat sheds its queue as `QueueFull`, far below its limit. 0.3.0 did too, and the manual did not say so. | a storm | The rejections were true |
| The test for the barrier's call at a removal passed without that call. Only random seeds failed. | removing it | It has a test with no timing now |
| After an escrow is restored, a repeat with its legs in another order paid twice | reading | Fixed: a settlement's marks are kept together. `a_leg_by_every_route` has the case. |

### Changes to the check itself

| Change | Why it is as strict |
|---|---|
| A peer's call may be declined, and a settlement refunded for that | The new promise requires it. It is allowed only while that kernel's disk was full. A plan's own call could always get `QueueFull`, and still can. |
| `failovers` gives a busy leader's replacement 200 ms, where it gave 450, but 800 ms after a false alarm | The old story woke each leader as soon as it had been replaced, which now teaches the followers patience: five such pauses took 97, 339, 551, 563 and 660 ms. The manual says so. **For that case 0.4.0 is slower than 0.3.0.** |

Three first versions were wrong. One expected `/health/ready` to name the vat, which only `check` does. One sent a note
over the examples' limit. One killed a leader behind a cut, whose last heartbeats the proxy then delivered, which made a
false alarm of a real one.

One new claim was taken back: that only a full disk gives a plan's call `QueueFull`. It broke 9 times in `copies`, seed
805, at 800 requests a second on an overloaded machine. Clients' errors in the same seconds said that too many calls were
waiting, so the vat was shedding its queue. Refunds, coins and knots are still held to the stricter rule.

One storm (`crashes`, seed 811, on a machine at load 200) ended with one object too many at one kernel, and one URL too
many there. Only its set-up makes URLs, and that asked for a desk with no key, so a slow answer would make two. It now
uses a key, and the claim is unchanged. That cause was inferred from the counts, not seen.

### Whether the new claims can fail

Eleven bugs were planted, in two builds. The first build also let replies leave before their sync. That fenced kernels in
most stories and hid four of the others, which were planted again.

| Bug | Caught by |
|---|---|
| `adjust` overlooks some legs | "adjust does not apply a leg that is in the statement" |
| A restored ledger is open at once | The recovery story: a client spent twice |
| Currencies are summed together | "one currency does not pay for another" |
| A teller's scope is ignored | "only a balanced settlement within its tellers' scope moves money" |
| A mandate's limit ignores open holds | "settlements at once fill a mandate's limit, and no more": 990 of 500 |
| The alarm for a hold comes late; that for a doubt never | Their two stories |
| A full disk declines commits | `a_full_ledger` did not end |
| Calls expire at half their span | "a call is withdrawn only after its own expiry", 17 of 229 |
| A withdrawn call drops its references | "no two tables ever differ" |
| Replies leave before their sync | A kernel was fenced |

No bug was planted for the withdrawn key, the clocks, the host's failure, the flipped bit, the busy kernel or `aged`.

### Results

The whole check was run once at 12ecf9f, with all its parts at once, on a shared 32-core machine. It took five minutes.
**Of 222 claims, 221 held and one was broken.** No data was lost, no money was made, and every rejection's effect was true.

| Run | Seed | Faults | Requests in storms | Checks | Broken |
|---|---|---|---|---|---|
| All 53 stories | | | | 114,110 | 0 |
| `crashes`, `losses`, `copies` | 901 | 120 | 65,875 | 1,599,144 | 0 |
| `crowds` | 901 | 40 | 20,907 | 486,190 | **1** |
| `aged`, with one copy and three | 901 | 99 | | 1,839,986 | 0 |
| `upgrade` from 5359b7c, storms | 902 | 88 | 54,082 | 1,531,776 | 0 |
| The same, aged stores | 902 | 32 | | 1,840,000 | 0 |

Three longer storms held at 6993477: seed 821, 270 faults and 336,000 requests.

**"A refund has a cause" was broken, for 2 of 3,252 refunds.** A disk was full for 0.6 s. It was given
room, and `/health/ready` answered 200. From 45 to 135 ms after that, the kernel said that its disk was full: it refused
clients, and declined two reserves, whose settlements were refunded. By reading, `Store::maintain` publishes a shortage
only at the end of the round that met it, which may rest for a second. So both readiness and declining can lag a full disk
by that long. The claim was left as it is, and the store now ends a round as soon as it meets a shortage.

After that and the [simulator's fixes](simulator.md#the-seeds-of-040), at 436f085, all 53 stories and the four storms on seeds 901 and 911
held: 216 claims, 320 faults and 4.5 million checks. `aged` and `upgrade` were not run again. Each storm fills only about two disks, so this
supports that fix without proving it.

| Median of five, until another copy leads | ms |
|---|---|
| Killed | 28 |
| Busy, and paused or cut off | 90, 89 |
| The same, after false alarms | 558, 564 |
| Idle, and paused or cut off | 600, 688 |

Not checked: overload and its recovery, a hub, the 60 s at a full backlog, the refusal of an upgrade that changes a stored
type, the client libraries' failover, TLS, and faults on more than one machine. `aged` does not confirm that the store
wrote sorted runs; it only makes the load that should.

### Changed tests

Each change to an earlier test, and to the simulator's oracle, was read. These are looser; the rest are as strict.

| Test | Now |
|---|---|
| A late drain | May end at 56 s, not 52. One that slows is late from 26 s, not 23. |
| A busy leader that stalls and keeps the lead | Stalls for 50 ms, not 300, since failover is faster |
| A swap's fuel | 190,000, not 120,000 |
| The oracle | Believes the kernel that it declined a call for want of space. An expiring call whose result no one reads may vanish. |
| The simulator's wait for a crank that runs aside | At most 3 ms. With a longer one, seeds 915 and 2258 did not settle in 60 s. |
| The simulator's fixed seeds | Draw other runs, so they may no longer reach the bugs that they once found |

## The last changes to 0.4.0

The changes from 59d3aa7 to 1b78ace were read, and the check was extended, by a model that wrote none of them.

| New promise | Where it is checked |
|---|---|
| A restored escrow refunds only on a ledger's word | `a_restored_escrow_that_reaches_no_ledger`. With the modules of 59d3aa7 it says "refunded" of an ID that was paid. |
| An answer at the decision is final, and is applied | `an_answer_at_the_decision`, and 5 in 16 of the storms' settlements |
| A call that was answered is no dead letter | `losses` compares each letter with the diaries. Two doctored records break that. |
| A torn tail is truncated | Half of all power losses now leave some sectors written. Before, they undid every unsynced write, so **no real process had met a torn tail.** With torn tails taken for damage, `aged` stops in 10 s. |
| A kernel that is slow for good answers or refuses in 60 s | Two stories. The longest waits were 27 s for a slow disk and 43 s for a slow vat. |
| A cut that outlasts an expiry refuses new calls | `a_cut_that_outlasts_the_timeout` |

### What it found

| Finding | Found by | Result |
|---|---|---|
| **Matched instructions made money.** A ledger was restored after its offer and reopened. The other party's offer then committed, and nothing was listed. | reading, and then staged: 10 units were made | [Taken out](protocols.md) |
| **A vat shed a queue that was quick.** After three endless loops, 1,279 of 1,500 trivial calls got `QueueFull`. Its pace began at the loops' cost, and faded too slowly. | one send in an upgrade's storm, and then `a_few_loops_before_quick_calls` | Fixed: the pace is timed over two rounds of cranks |
| **A sleep ended up to 1 ms early**, 17 times in 30,000, since it was counted from a clock that is rounded down | `a_flood_of_timers_and_drops` | Fixed: a span counts from the next millisecond |
| A swamped escrow could shed its own call that closes a settlement, after the client had its answer | reading; not staged | Fixed: the answer waits until that call has begun |

The first guess at the shedding used one loop and 500 calls, and held. It was just short: 27 s by the wrong estimate.

### Changes to the check itself

The earlier changes to the check, from 5359b7c to 59d3aa7, had been read only by their author.

| Change | Verdict |
|---|---|
| Earlier: 800 ms for a failover after false alarms, where 0.3.0 had 450 | Looser. It is 450 again, and holds, with medians of 350 to 390 ms. |
| Earlier: a call that has begun may be refused a send that has an expiry | Looser, as the promise requires. The judge does not check that the outbox was really late. |
| Earlier: a send with no label may be declined after any full disk | Looser than it need be. The diary does not say where or when such a send went. |
| Now: an escrow that was upgraded from 0.3 may end a settlement with an error | Looser, as its manual says. It must then keep nothing, and move nothing. |
| Now: an early answer need not say `applied` | The escrow's books must show it in the end |

The first version of the dead letters' claim stopped a storm by its own mistake. It took the report of a failed send for a call.
The restored escrow's story at first required "committed" after the heal, and failed in some runs. A late answer was the first guess,
and staging one disproved it. In 5 runs of 97, one reserve was withdrawn and the other arrived. Only one ledger then answers, so every leg is listed
as in doubt, as the manual says. The story now takes that too, and never "refunded". Sending the withdrawn reserve again would spare the operator.

### Results

The whole check was run at 5c68acb, whose product is that of 1b78ace. All its parts ran at once on a shared 32-core machine, with
seed 1102, and took six minutes. **All 238 claims held.**

| Run | Faults | Requests in storms | Checks |
|---|---|---|---|
| All 59 stories | | | 187,066 |
| The four storms | 160 | 96,597 | 2,416,708 |
| `aged`, with one copy and three | 90 | | 1,839,994 |
| `upgrade` from 5359b7c, storms with one copy and three | 88 | 69,730 | 1,972,405 |
| The same, aged stores | 23 | | 1,839,997 |

**In the run before it, three storms did not finish** (seed 1101, at 1a4e1e1). In each, an operator's command had no answer in 60 s.
Two were still on 0.3.0's program. The machine was saturated, and the other storms took three times as long as usual. The
command was not recorded, and is inferred to be an audit: that seed has one early in each of the three. An audit took under a
second on the usual disk, 4 s with syncs of 0.3 s, 29 s with syncs of 1 or 2 s, and over 280 s with syncs of 5 s. No time is
promised for one. The limit was left as it is, and a storm now names the fault at which it stops. That seed's storms held at 1b78ace.

| Median of five, until another copy leads | ms |
|---|---|
| Killed | 28 |
| Busy, and paused or cut off | 92, 98 |
| The same, after false alarms | 377, 390 |
| Idle, and paused or cut off | 616, 613 |

Not checked: the 60 s at a full backlog, a hub, waits after a cut under overload, patience on machines that are short of CPU, a
hand-over to a copy that is behind, `never_restored`, the refusal of an upgrade that changes a stored type, the client libraries,
TLS, and faults on more than one machine.

### Changed tests

These are looser; the rest are as strict or stricter. No fault test's seed was changed.

| Test | Now | Verdict |
|---|---|---|
| A leader that keeps stalling keeps the lead | Stalls of up to 300 ms, not 440 | Sound: that is 0.3.0's figure, and 440 contradicts a failover in 450 |
| The oracle | A repeat may run again once its key has expired, and any slow vat may shed | Both are the contract |
| The simulator's cold reads | A fetch warms the absent keys beside it, and waits in a row count as one | It was changed so that two scenarios could reach their case. A real page warms its neighbours too. |
| `bench backlog --load payments` | `settle_s` no longer waits for new calls, which is 5.5 s less at 6 million. Its reserves name an escrow and no timeout, so they set no alarm, which is 5 to 16% less. | **Figures from before and after do not compare.** A real escrow's reserve has a timeout, unless it has a condition. |
| The alerts' metrics exist | A selector that excludes methods needs a series with some other method | As strict. It was compared as text, which no series could match. |

## After winning back speed

The changes from 4ad28eb to c3520c9 altered how IDs are stored, the order of the clients' queue, and what a busy leader sends. The
check was extended by a model that wrote none of them. It gained 18 claims, and none was loosened.

| What is new | Where it is checked |
|---|---|
| A UUID is stored as 16 bytes, and other IDs have two kinds of key | **The check had never sent a UUID.** Half of the IDs in storms and `aged` are now UUIDs, and the rest have seven other shapes. |
| The same, for IDs that look alike | `ids_of_every_shape`: 503 IDs on equal terms, through restarts, `adjust`, pruning, and restores of a ledger and the escrow. `upgrade` tells it again, from 0.3.0's program, modules and backups. |
| Calls keep their order for each vat, and one that has waited under 20 ms is not shed | `line_order_in_an_overload`: one stream, three objects, two URLs for one of them, and reads between the calls |
| Vats take turns, and nothing passes a revocation | `turns_and_a_revocation` |
| A busy leader spares its later follower | `a_spared_follower_takes_over`: it first sees that follower make under a third of the other's syncs. Then come a pause, a hand-over, or a lost disk with or without a power cut. |

To see these fail, three bugs were planted in one build. Folding a UUID's case stopped the story of IDs. A line of their own for calls with
no key broke the order 170 times in 1,485, and held up the other vat. A revocation that keeps no order passed 570 of 600 calls.
None was planted for the spared follower, the 20 ms, or a call that passes a revocation.

### What it found

The first run was at b16a4a8, with seed 1201, on 14 cores that compilers had brought to a load of 110. Nothing was seen to be lost or paid twice.

| Part | What broke |
|---|---|
| The upgrade's story of IDs | The escrow's `settlements` had no answer in 60 s of tries, each of 1.5 s |
| `losses` | The same, for a short call to an actor |
| `a_few_loops_before_quick_calls` | 1,065 of 1,500 quick calls were shed |
| Both storms of `upgrade` | Vats shed calls as `QueueFull`, which broke four claims that allow no shedding |

**A crank that runs aside was very slow on a machine that is short of CPU.** Each look-up waits for two threads to be run, and its vat is
parked meanwhile. 0.3.0 ran no cranks aside. This was measured for `settlements`, which made one look-up for each of its 503 rows:

| Busy loops for each of four cores | At b16a4a8 | After 795ff50 and dc27e4b |
|---|---|---|
| None added | 4 to 12 ms | |
| 4 | 18 ms to 1.2 s | |
| 8 | 6.1 to 6.9 s | 6 to 27 ms |

The first of those fixes spares the look-ups, and the second brings a starved method back to the kernel's thread. The table does not tell their gains apart.
For the other parts the cause is inferred, since an actor's calls run aside after an endless loop. With both fixes, `losses` on that seed and
the story of the loops held beside six busy loops for each core. They were not run that way before the fixes, and the upgrade's storms were not starved again.

One failure was the check's own. It looked for the report of a flipped bit in a log's last 15 lines, which `RUST_BACKTRACE` had filled. It now
reads all that the kernel logged since that start.

In that run, a flood of one vat also got over half of another vat's calls refused. With cores to spare it got none of 2,115 refused. A call that has
waited 20 ms may be shed whichever vat it is for, so the turns protect others only while a round is shorter than that.

### Results

The whole check was run once on the product of c3520c9, with seed 1202. All its parts ran at once on a shared 32-core machine and a real disk, and
took five minutes. **All 256 claims held.**

| Run | Faults | Requests in storms | Checks |
|---|---|---|---|
| All 63 stories | | | 238,272 |
| The four storms | 160 | 87,355 | 2,273,317 |
| `aged`, with one copy and three | 49 | | 1,840,002 |
| `upgrade` from 5359b7c, storms with one copy and three | 88 | 51,641 | 1,496,257 |
| The same, aged stores | 12 | | 1,840,000 |
| The same, IDs that look alike | | | 2,193 |

| Median of five, until another copy leads | ms |
|---|---|
| Killed | 31 |
| Busy, and paused or cut off | 90, 92 |
| The same, after false alarms | 358, 358 |
| Idle, and paused or cut off | 603, 606 |

Not checked: that nothing passes a request for a promise, the new refusals of calls with an expiry, the throttle on refusals, and the bounds on a
checkpoint's wait. `aged` makes the load that should build zones, but does not confirm that it did. The last section's list also still stands.
