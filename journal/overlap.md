# Overlapping syncs and rounds

A swap visits kernels five times. A visit waits for the log to be free, and then for its own sync or round. The aim was
that it wait for only its own. Rounds now overlap; syncs on one disk do not.

Figures are from idle 32-core AMD EPYC machines, with random IDs, three runs in turn. `bench rounds` gives swaps at a
steady rate over three kernels, and a bare probe of the same rounds and hops. Its disks here are `--own-disks`: a sync is
a sleep, and nothing reaches the device. "`main.toml`" is 7 s of it, after a ramp of 1 s.
The variants are switches in `alternatives/overlap/`: `syncs.patch` applies to `c455dc9`, and `batches.patch` to `e7376b2`.

## Rounds

Raft already kept 32 messages in flight, and the leader already synced beside its followers, so we expected little here. The wait
was above the log. A batch ended when the last record was *durable*, or else at the first input after 1 ms. No timer
stood behind that millisecond, so on a quiet kernel a call could wait out the whole round before its own.

| Three copies 3 ms apart, 0.3 ms syncs, 1,000 swaps a second. A batch ends | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| when the last round has committed, or at an input after 1 ms | 35.6, 35.8, 35.5 | 39.3, 39.4, 39.1 | 1,860 to 1,970 |
| **when the leader's own sync has ended** | 30.3, 30.4, 30.0 | 34.4, 33.2, 32.6 | 3,150 to 3,250 |
| whenever the kernel has nothing to run | 29.8, 30.0, 29.6 | 32.7, 32.7, 32.2 | 3,360 to 3,490 |
| The probe | 25.4 | 26.2 to 26.9, and twice 28 | |

The second row takes the p99 from 1.47 times the probe's to 1.25. It costs two thirds more CPU at this rate, over nine processes, because
there are more and smaller rounds. It is bounded by the disk: a leader makes no more rounds than it can make syncs. The third row has
no such bound, and gains little more. The event that says "written" lets nothing through the gate.

Distant copies need a second bound. A round after each sync is over a hundred to a round trip, so they are spaced by a sixteenth of the
time that one takes. We also expected Raft's window of 32 to fill in a burst and stall records. The waits show no sign of it.

| 40 ms apart, 0.3 ms syncs, 3,000 a second (probe 284, 285) | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| A round after each sync | 293.4, 293.1, 292.9 | 300.0, 298.0, 297.4 | 1,030 to 1,090 |
| **Sixteen to a round trip** | 299.2, 298.6, 298.9 | 303.7, 303.0, 303.0 | 657 to 692 |

On 61 virtual machines, `cluster-peak.toml --copies 3` gained less, in one run each and before the spacing. Overlapping rounds took the
median from 26.0 to 24.4 ms at 2 to 3 ms apart, and from 341 to 337 at 40, for 3 to 6% more CPU. Its p99 was 2.9 times the idle probe's at
the shorter distance, a miss, and 1.17 times at the longer; with the leaders' machines 90% busy, 3.3 and 1.6. That tail was not traced.

## Syncs

The trial gave the log several sync threads. A group is written under the lock and synced outside it, and the kernel hands over
its next record once a share of the usual sync time has passed.

The rule for a torn tail needed no change of format. Each frame already says how many frames before it were unsynced, and only had
to count the groups still in flight. The price is that zeroed sectors in any of those groups pass for a tear, where now
only the last group's can. A segment must still be synced before the next is begun.

| | In flight | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|---|
| One copy, 1 ms syncs, 3,000 a second (probe 6.0, 6.4) | 1 | 12.9, 13.0, 12.7 | 15.5, 15.6, 15.3 | 533 to 545 |
| | 2 | 10.0, 10.1, 10.0 | 12.0, 11.9, 11.7 | 674 to 684 |
| | 4 | 8.9, 8.8, 8.8 | 10.4, 10.3, 10.2 | 871 to 880 |
| Three copies 3 ms apart, 2 ms syncs, 1,000 a second (probe 34, 35) | 1 | 48.0, 48.1, 48.2 | 51.5, 51.6, 52.0 | 1,730 to 1,770 |
| | 3 | 40.4, 40.2, 40.5 | 43.8, 43.4, 44.1 | 3,160 to 3,270 |
| `main.toml`: twelve kernels on one real disk | 1 | 9.2, 9.5, 10.5 | 87, 69, 76 | 1,060 to 1,100 |
| | 2 | 9.2, 9.0, 9.5 | 170, 100, 159 | 1,190 to 1,200 |

Overlap wins clearly where a sync is a sleep, and loses on the one real disk that we had, whose single queue twelve kernels already
keep full. It is not shipped, for three reasons.

- The sleeps are its best case. Consecutive groups share a page, and Linux does not write a page that is already being written. So on a
  device whose time goes in the write and not the flush, as a cloud volume's does, the second sync should wait for the first.
  This is inferred; there was no such device to try. Starting each group on a new page would cure it, for a padding frame in the format and
  2 KiB more log a sync.
- A kernel cannot tell a slow disk from a crowded one, and on a crowded one overlap adds to the crowd.
- Linux reports a failed write once for each open file. Each sync thread would need its own, or one could confirm what another
  had been told was lost. The trial does not do this, and the simulator does not run it.

It is the next thing to try on a real volume with syncs of 1 ms or more.

## `main.toml`: the target of half was missed

| One copy | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| 0.3.0 | 8.2, 8.7, 8.9 | 11.5, 12.4, 13.1 | 892, 899, 920 |
| `b2b0d21`, in turn with it | 9.2, 9.5, 10.5 | 87, 69, 76 | 1,058, 1,057, 1,098 |
| Just before `e7376b2`, with its spacing, an hour later | 8.5, 8.8, 8.8 | 15.2, 13.2, 13.6 | 955, 970, 972 |
| **Three copies** | | | |
| 0.3.0 | 19.7, 16.5, 18.0 | 33.1, 31.6, 30.7 | 1,407, 1,359, 1,369 |
| `b2b0d21` | 22.4, 21.6, 21.5 | 74, 51, 55 | 1,756, 1,715, 1,706 |
| The later one | 20.4, 18.9, 18.4 | 39.2, 31.2, 32.0 | 1,678, 1,638, 1,629 |

A profile of the busiest kernel at `c455dc9` showed no incident, only more work for each swap: 39% more in the vats, and 10% more in our own code. That
thread was already over 80% busy in 0.3.0. The tail went once the examples and the tables had been made cheaper, with no change to the
one-copy commit path. So we take it to have been saturation of that thread, which has little margin still.

A swap there makes about 5.3 socket writes, 5.7 reads, 4.7 calls of `epoll_wait` and one sync. On a shared machine, the sync threads took 20% of
the CPU, the socket threads 8%, system calls and wake-ups on the kernels' threads 21%, and our code and the vats most of the rest.
Nothing spins. Every kernel always has a sync in flight, so the disk sets the size of a batch. Fewer batches would save CPU and
lengthen the wait, which is why the two targets pull against each other.

| Tried on `main.toml`, and not kept | Result |
|---|---|
| Sync on the kernel's thread for batches up to 8 KiB and syncs up to 3 ms, not 2 KiB and 1 ms | CPU 806 to 825 µs against 963 to 981; p99 16.2, 18.7, 13.6 against 14.6, 14.7, 12.7. With 1 ms syncs at 3,000 a second, p99 went from 15 to 20 ms. The wait matters more. |
| The same up to 20 KB, or always | No further CPU saved, and a median up to a fifth higher |
| Entries that only tidy a peer's tables wait 20 ms for a write to share | 1 to 3% less CPU, which does not pay for a timer and its state |
| Long batches once 12 requests queue, not 256 | The tail of 70 to 170 ms looked like 256 requests' worth. By the time this was measured that tail had gone, and it made no difference. |
| A batch waits up to 8 ms for a busy log, not 1 | No difference with 1 ms syncs |

## The interrupted core still pays

| `main.toml` | p99, ms, off that core | On any core |
|---|---|---|
| `b2b0d21` | 87, 69, 76 | 365, 146, 127 |
| The later one, with the first and fourth variants above | 16.2, 18.7, 13.6 | 156, 428, 134 |

The switch frees the drill's clients and proxies too. The 60 lines that read `/proc/interrupts` stay.
