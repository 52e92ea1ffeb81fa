# Bystanders at the door

Three figures were off: `stranded-callers.toml` after its heal, the bystanders of `bench backlog`, and `bench settle` under overload.
Each was read from a trace that gave, every 100 ms, each lane's and source's time, each peer's queues, and the wait at the door. The machines
had 8 Zen 5 cores, whose speed varied twofold with their hosts' load. Compare figures only within a table.

## After a heal

The workload passed there, with a p99 of 9 ms. It is a cliff: the thread must be full for a moment. So these runs pay into the cut at
3,500 a second and not 1,500, and cut for 19 s.

The ledger runs its backlog in 0.4 s, since expired reserves are stubs. The work is in its *answers*, each of which resumes a settlement, and they
wait at the escrow for seconds. Admission looked only at the outbox, which was empty. So the retries were let in, at four times the usual rate,
behind those answers. That made the clients a crowd, which got a quarter of what the backlog did, and the door's wait rose until it refused everyone.

| | Bystanders' p99, ms | The ledger commits after, s |
|---|---|---|
| As it was | 2,059; 2,013 | 3.4; 4.5 |
| A crowd yields only while a live queue is long, or the kernel is late | 59; 55 | 6.3; 3.6 |
| And an entry waits until its answer has been read | 21; 17 | 2.9; 2.9 |

The second rule alone gave 361 ms where the old code gave 555, on two cores at 2,500 a second. Both together gave 71 there.

Once the backlog is gone the retries are live work, and may be more than the kernel can run. So for 10 s after a long cut, a call to that peer
is refused if a crowd kept it waiting 20 ms. In the simulator that takes the longest wait from 395 ms to under 50. On real kernels its gain
is lost in the noise: 62, 71, 383 and 49 ms with it, and 61, 67, 75 and 279 without, at 3,500 and 4,500 a second in a slow spell. At 5 ms it did
harm (33 and 38 ms, against 21 and 17), since look-ups come in bursts that wait that long.

**The cost.** A backlog now has a fifth of a full thread, where a crowd gave it four fifths. In those last runs, clients' repeats and look-ups alone nearly
filled the thread, and the ledger committed after 5 to 15 s.

**The count of a crowd leaked.** It was halved each second, but every call that ended still took one off. So it fell to nothing under a
steady load, and old calls hid new ones. It now counts exactly the calls of this second and the last. We saw no gain from that alone.

## A late drain

A late backlog had twice the share of short queues. On a slow machine the bystanders need more than the third that this left. They then queued until they were
256 entries long and `Behind`, and got their time after all: the drain gained nothing, and they lost 40 ms. The two now share equally.

`bench backlog --load payments --calls 2000000 --bystanders 4500 --new-per-s 11000`, made late from the start, once each:

| | `settle_s` | Bystanders' p99, ms: calm, drain |
|---|---|---|
| A third for short queues | 13.4 | 4.0, 183 |
| Half | 14.4, in a slower spell | 8.7, 15.2 |

Short batches while late did not help (64 ms against 42). Live work that fills the thread now leaves a late backlog a third, where it left two fifths.

**The drain was late too soon.** Each answer leaves a `Finish` and a `Drop`, so the outbox never shrinks, and all of it was reckoned at an answer's cost. Nor did
hurrying help, since the ledger is the slower side: 3 million entries took 22.8, 22.4 and 21.6 s if never late, and 22.4 and 23.3 if always, with a p99 of 8 ms
against 12. Entries that will have no answer now count for an eighth.

## A flood of clients

The fill of `--load refunds` keeps 800 calls at the door. Bystanders waited behind them, and then made seven trips round a loop that
had been stretched to 3 ms for the flood's sake.

| `--calls 500000 --timeout-s 4` | Bystanders' p99, ms: calm, fill |
|---|---|
| One queue | 5.0, 31; 8.2, 51 |
| A line for each vat | 7.3, 27; 8.8, 27 |
| And short slices and batches while a long line is being passed | 5.7, 9.3; 5.5, 10.7 |

The flood is taken in about 15% more slowly meanwhile. An overloaded door keeps its long slices, or reading requests would starve the cranks.

In these runs the fill had a connection of its own. The benchmark shares one with the bystanders, which gave 10.3 and 13.2 ms. But on a machine
that can refuse 50,000 calls a second the throttle slows that stream, and its bystanders with it.

Lines by object were rejected on paper. The door sheds only at its head, so a busy object among thousands of quiet ones could neither be served nor shed.

## Overload

An overloaded door sheds up to 20,000 calls at once. The throttle allowed a burst of 1,000, so it stopped reading that stream for 0.4 s, while the
door ran dry. For 2 s more it read 4 KiB at a time, which is about the rate that was offered, and the queue stood in the socket, where nothing sheds it.
The burst is now 50,000.

| `bench settle --seconds 3 --overload-s 4`, medians of 6 or 7 in turn | Ratio | Accepted p99, ms | In the second half |
|---|---|---|---|
| 0.3.0 | 0.99 | 618 | 449 |
| Before | 0.94 | 789 | 793 |
| After | 0.92 | 679 | 278 |

The ratio did not move, and single runs go from 0.71 to 1.3. The runs that still wait a second have one outbox with 0.4 s of work in it, just under
what admission allows, and a swap crosses it twice.

## A long round trip: partly cured

With syncs of 220 ms, a round trip took over a second, and every outbox looked like a standing delay. Admission then held it to 100 ms of work, so it
passed 256 entries in each round trip: 130 swaps a second of 2,000. While an outbox is shed, an entry is now timed, and others may wait about twice as long.

In the simulator, with a round trip of 1 s and a rising rate, 48,000 of 64,050 calls are fulfilled, against 37,794. We have not found why the rest are refused,
nor run the slow disk again.

## A flood of look-ups

`status` is a call to the escrow, so it shared the payments' line. With 4,000 look-ups in flight on one stream, 500 payments a second on another had a median of 58 ms, where
it was 9. A line is now one stream's requests for one vat. In later runs on a much busier machine, the flood added 37 to 88 ms to the median before, and 6 to 14 after, and was itself served at about half the rate.

A lane for methods that only read was not built: the kernel cannot tell them before they run. But it can tell methods apart. Plain HTTP had one line, for fear that a client that had been told 202
might be overtaken by its own next call. That was wrong: the kernel says "pending" only of a call that has left the door. So HTTP has a line for each method, as has a stream that asks
for that, and look-ups by key have their own. A stream cannot have that by default, since its calls to one object are promised their order.

| A probe vat on a crowded machine, with a lightly optimised kernel | Another method's median, ms |
|---|---|
| 4,000 calls in flight on the same stream | 22, 22, 21, 22, 22 |
| With `Vatkeep-Order: method` | 1.3, 2.0, 2.0, 0.9, 0.6 |
| 2,700 HTTP connections that each call without pause | 348, 310 |
| With [the annexes](spacing.md#clients-on-several-threads) | 42, 56 |

Over HTTP the lines made no difference here, since the queue stood among the connections and not at the door. Each connection gets a turn, so a flood
from thousands still delays a payment by one round of them.
