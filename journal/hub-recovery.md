# Bystanders while a hub recovers

## The problem

[Expiry and admission](overload.md) had brought the hub of `hub.toml` back within 8 s of its heal, but the workload still
failed. The hub's own clients settle with banks that were never cut off, and their p99 was 2 to 6 s. Second by second,
they had waited 3 to 7 s for the whole recovery, as long as the members did. On twenty machines it was the same: a median
of 3.6 s.

Two things did it.

- **The backlog is the smaller part.** At the heal about 33,000 settlements are stranded, and they are cheap, since their
  reserves have expired. But another 27,000 were refused in the cut's last 6 s, and their clients all try again. A member
  cleared its stranded entries in a fraction of a second and left the lane for catching up. Its retries then came as live work,
  from 300 sources, and a bank's link had a three-hundredth of that lane.
- **A slow call made the clients a crowd.** At 500 calls a second, half a second's wait puts 256 under way. A crowd has a
  fiftieth of a thread that peers fill, and these clients need 3%. So one hiccup starved them until the peers had no queue.

## What was tried

| Design | The hub's own clients during the recovery | Cost |
|---|---|---|
| As it was | Median 3 to 7 s; on a busy machine half were refused | |
| Peers leave the lane for catching up together, once none has a queue | No slower than members' swaps that avoid the hub | None found |
| And a crowd has four times the weight | The same, and they no longer starve at a hub that is simply overloaded | An escrow at twice its saturation did 0.59, 0.67 and 0.69 of it, where it had done 0.70 and 1.0 |
| **Or clients are a crowd only while they begin one call for each eight of peers' that are answered** | The same | None found |

The weight could not be right for both. At an escrow the peers' entries are the answers to the clients' own calls, so
yielding to them shortens the clients' wait. At a hub they are other people's new work, and yielding gains nothing. The
kernel can tell which it is by counting the answers that it sends.

Sharing by each source's recent rate would cover any surge, with or without a reconnect. It needs a history for each
source and a rule for newcomers, and was not built.

## Wrong guesses

- That something throttled the hub, since its thread ran only half the time while it was behind. It was ready the other half,
  and waiting for a core among 306 other kernels. The thread's `schedstat` showed that at once; its profile never could.
- That members wrote 56 KB for each sync of 4 KB, as `/proc` said. Linux charges a whole large folio for one dirty page.
  [We had met that before](storage.md).

## What is left

On one box, everything shares the cores and the disk that the recovery saturates. Swaps that never touch the hub went from 30 ms
to 400 for those 6 s on a slow machine, and the hub's own clients cannot do better than they do.

## On a disk that is far too busy

One run shared its disk with a store of 32 million, and swaps that avoid the hub took 2 to 4 s. From 6 s after the heal the hub
answered nothing for 70 s, until the load ended. The logs were not kept. [That store's run](aged.md) timed a settlement out at about
the same time.

We suspect that both were waiting for a checkpoint. A background job chose the size of its pieces as it began, so one that began with
time to spare wrote 256 KiB at a time, and waited for each, however long the kernel had been stalled behind it. It now looks again at each
piece. **That is not shown to be the cause.** With 300 ms added to each of a small hub's syncs and pieces, neither version stalled
on a checkpoint: both, and 0.3.0, fell to about 1,200 settlements a second and refused the rest.

## The same surge at an escrow

`hub.toml` now passes, and `stranded-callers.toml` no longer does. It had a p99 of 16 ms at `10e4495`. At `1b78ace` it had 81 on a machine
whose host was busy, 1,234 beside other work, and 183 and 152 on a quiet one. In the last run only the 4 s after the heal were slow, with a
median of up to 169 ms; all through the cut, each second's p99 was under 35.

There the bystanders and the retries come through one door. Our guess was that the retries make the clients a crowd, which then yields to the one
peer that is catching up. [That was half of it](door.md).

At `c3520c9` one of four runs of `scripts/overload` missed, beside each other and a large store's backup: `--restart` was calm in one second, 51 s after the heal, and then fell behind again. In
its last 15 s the hub committed 3,400 to 5,100 a second with a full queue, where its saturation had been measured as 5,584 and 4,467 were offered. So we take it that the load was no longer 80%. The run beside it was
overloaded before its cut, at about the same rate. Alone, at a higher rate, that case was calm after 26 s. No limit was changed.

`scripts/overload` was run three times at `1b78ace`. The first two sets were void, beside 200,000 simulator seeds, and in the first of them
three of four cases missed 60 s. The third set passed.
