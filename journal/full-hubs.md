# Full hubs

## The problem

A hub's work grows with the lists that it gets. A full hub answered a few at a time, its idle banks sent lots of about one payment, and it
[fell to 2,000 a second](pay-measured.md) where it could do 17,000. Nothing limited what banks took meanwhile, so waits passed the clients' patience, and their
repeats and look-ups kept the network down after the burst had ended.

**The roofline.** A round of 128 payments among twelve banks needs about 36 messages from the hub and as many answers: one to each bank for its aliases, its reserves and its commits.
Those are the same for twelve payments. With three banks and full lots, the whole network takes 0.45 cranks for a payment, so that is about the least.

Unless a figure says otherwise, it is from a machine that others kept at a load of 45 to 130, with stores in memory, and from one run. Rates there differ by a half between like runs. Cranks are steadier.

## Spacing

Lists grow by themselves only at a kernel that is full, and the full one is not the sender. So a sender keeps its messages apart by half of what its recent answers took beyond the
quickest ever, up to a quarter of their whole time and 50 ms. That holds for a bank's lots, and for the hub's rounds of aliases and of transfers. With no queue there is no gap.

`bench pay --hubs 1 --hub-cores 1 --banks 12 --window 4000`. Each row adds to the one before, unless it is marked as left out.

| | Payments for a second of the hub's core | Cranks for each |
|---|---|---|
| Before | 2,288 | 8.5 |
| A bank spaces its lots by an eighth of the hub's time | 9,957; 11,438 | 2.3; 2.1 |
| By half of the excess instead | 11,169 | 1.8 |
| The hub spaces its rounds too | 18,877 | 0.92 |
| Left out: the escrow lets votes gather for a quarter of their time, where it stops at 10 ms | 15,015 | 1.09 |

On an idle machine, with only the second row and the refusals below, one, two and four hubs of one core each carried 22,700, 51,000 and 76,000 a second.

| Option | Verdict |
|---|---|
| Later orders join the lot that waits, as in [the first trial](pay-in-batches.md#a-first-trial-of-spacing-a-banks-lots) | Each writes the whole lot again. Now each batch is a lot of its own, and they are merged once, as they leave. Repeats and look-ups needed no change. |
| The kernel holds a batch at the door | Not built. It would spare the bank's cranks too. But a batch ends at any other call of its stream, so a flood of look-ups would bring back the short lots. |
| A fixed number of lots under way | Not built. A bank hears nothing until a payee has answered, so an absent one would use up the places. |
| A gap of 2, 5 or 12 ms even with no queue | No gain was shown. In thirteen runs of a drill at 6,000 a second, with and without, the median wait was 80 to 300 ms, and followed the share of a core that the hub got. With no spacing at all it rose to 1.6 s. |

**Waiting made a wrong answer, at first.** What waits in a gap is in a backup, and was sent after a restore. The lost history had sent it too, and told a payment with `may_wait` that funds were short and its ID unused.
With funds come since, it was paid. The tests of restores had missed that, since their payments that lacked funds always did. Now a lot or a round that was taken in another history fails as `unavailable`.

## Refusing

A bank refuses new plain orders once its waits have *crept* 0.75 s above the usual. It then keeps as many under way as it pays in the usual time and 0.3 s, and 128 more.

| Question | Chosen | Turned down, unbuilt |
|---|---|---|
| What shows overload? | A wait that grows by degrees | A long wait, which a far hub or a slow hook has too. A failover would also cause refusals, which the target forbids. The hub's own share of a look-up is exact, but payments by number have none. |
| What is under way? | All that was taken after the newest lot with an end | A count of open orders. An absent payee's would fill it, and a trap would leak it. |
| Which error? | `unavailable`, which programs of 0.7 already repeat | A 429. Only the kernel can say that a queue is full, and vats rely on that. |

A first rule for lifting the limit, at half of it, never lifted it on a long link. The model in `bank/crowding.rs` showed that.

The next table is of `national-by-name.toml` cut down to one hub and six banks, with the hub stopped for 85% of each 10 ms. The load is 700 a second, and 5,000 for 9 s. Every invariant held.

| | Committed a second in the burst | How long after it 99% of its payments had been answered |
|---|---|---|
| Spaced lots, and refusals | 1,970; 2,310 | 21 s; 12 s |
| Spaced rounds too | 2,720 | 6 s |

With everything in, three banks and a burst of 9,000, that hub paid 2,600 to 7,700 a second while up to 46,000 repeats a second were refused. It drained in 12 s, at about 5,000 a second.

**A refusal costs a bank about 20 µs,** of which the vat has a fifth. The rest is the kernel's: the call is read, its key is stored, and so is its error. Clients that repeat every second, without end,
fill a bank's thread once some 50,000 of them wait. The kernel's own door then refuses, and payments slow down. The cure would be a way for a vat to close that door. It was not built.

**A run that still collapsed** offered 20,000 a second to seven kernels that got 1.4 cores between them. Repeats and look-ups came at 160,000 a second, calls waited 30 s in the banks' own queues, and the last was answered after 200 s.
That was before the next section's changes.

On an idle machine, `national-by-name.toml` had only spaced lots and refusals. At 30,000 a second its median wait was 190 to 260 ms. The burst committed 45,000 a second for 8 s and then sank to 9,600,
with about twelve kernels using over a core each, and it did not drain in 35 s. The host was starved.

## Returns were a second collapse

A return whose payment has no line yet must learn whether that is on hold. It did so by listing every hold at the ledger, if the account had any credit on its way, as a busy one always has. So the slower payments were, the more
returns came early, and the longer was the list. Each return also looked up all 100 parts that it might have, in six places each, and did that twice. Such cranks are long enough to be run again on another thread, while their vat waits.
Cranks on other threads took a quarter of the busiest bank's CPU, and a profile after the cure has none to speak of.

Now the ledger searches its open batches for the one ID, and the bank finds the parts that exist by their common beginning. To stop at the first unknown part would have been simpler, but after a loss there may be a gap before a paid one.

These were not timed apart: the two changes to returns; a look-up of an ended payment reads its lot once; a list of transfers travels packed, and is not written again with its round.
With twelve banks at 7,000 a second, the kernels took 47 s of CPU against 80, and 10% of calls were refused against 45%. The machine's load changed between those runs, so that is no measure of the gain.

A wrong name or alias is now answered in its list. Twenty of them take the hub under 10 cranks together, where each took a look-up of its own. The payer's bank still asks its ledger about each.

## The national workload

One run of `national-by-name.toml` at baf8a2ae, on an idle machine whose host was starved. The generator was 161 ms late, so its waits are void.

| | Before these changes | With them |
|---|---|---|
| At 30,000 a second: p50, p99, ms | p99 of 300 to 490 | 120 to 176; 174 to 203 |
| Committed a second, of about 55,000 that the burst offers | It collapsed | About 50,000, in the two seconds of it that were kept |
| Refused | 31.5% | 12% |
| The drain | Never | 9.8 s |
| Invariants | Unchecked | All hold |

It still **misses** its limits: those that were refused waited for the burst to end, up to 46 s. Which kernel was full was not recorded.

## What is left

- **A repeat under a new key,** of a payment that is pending, still goes to the hub by itself. While the bank refuses, it is refused too.
- **A bank with under 128 payments under way never refuses,** so a hub of a thousand small ones has only its spaced rounds. That was not run.
- **One slow payee** is not told from a slow hub if a bank pays no one else. If it pays others, it never refuses for that payee.
- **`bench pay` on four cores is flat.** The kernels' native code has half of it, and the modules 30%. The largest parts are rows (9%), the client (9%), checkpoints (6%), cranks' bookkeeping (6%) and copying (6%). No function of a module has 2%. Twelve times 0.7.0's rate is not to be had by tuning.
