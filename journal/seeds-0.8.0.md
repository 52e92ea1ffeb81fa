# Fresh seeds and planted bugs, for 0.8.0

The aim was 20,000 fresh seeds with one copy and with three, and 2,000 with two and with four, on the release's code (`42718fa4`).
All ran. No seed broke a promise of safety, and one settled late.

## On the release's code

Seeds from 5,000,000,000 form batches, and those from 6,000,000,000 also space their groups. Each of these ranges was new.

| Copies | Built at | Seeds | Failed |
|---|---|---|---|
| 1 | `082fe164` | 20,000: 5,000 each from 5,870,000,000, 5,871,000,000, 6,870,000,000 and 6,871,000,000 | 1 |
| 2 | `70dc7290` | 2,000: 1,000 each from 5,880,000,000 and 6,880,000,000 | 0 |
| 3 | `70dc7290` | 9,750: 4,500 from 5,880,000,000, 4,000 from 6,880,000,000, 750 from 5,881,000,000 and 500 from 6,881,000,000 | 0 |
| 3 | `42718fa4` | 10,250: 5,125 each from 5,890,000,000 and 6,890,000,000 | 0 |
| 4 | `70dc7290` | 2,000: 1,000 each from 5,880,000,000 and 6,880,000,000 | 0 |

No code that the simulator runs changed after `70dc7290`. After `082fe164` only the copies' did, which a kernel with one copy does not run.

## The seed that failed

Seed 5870003624, with one copy: `settling: k0 never answered Admin(Audit …) (after 60 s)`. It is a case of W5, a backlog on a line that is slower than 70 kbit/s.

It drew a window of 200 bytes and a round trip of 0.1 s, so its link carries about 16 kbit/s. Its first kernel's vats made 4,357 calls between 7 s and 8.5 s, the last at 8.10 s, and an audit's markers queued behind those for the peer.
The backlog never stopped moving. At 16 s the peer was taking calls made at 7.5 s, at 40 s those of 7.7 s, and when the time ran out those of 8.01 s. That is read from its trace: it was not run again with a longer limit.

It has no test of its own, since any change to the code changes what a seed does: it passes at `64764a90`. W5's scenarios show the fault.

## On earlier commits

None failed.

| Built at | From | 1 copy | 2 | 3 | 4 |
|---|---|---|---|---|---|
| `1bbc2880`, before the copies' last change | 5,870,000,000 | | 1,000 | 2,500 | 1,000 |
| | 6,870,000,000 | | 1,000 | 2,500 | 500 |
| `64764a90` | 5,300,000,000 and 6,300,000,000, each | 1,000 | 200 | 600 | 200 |
| | 2,300,000,000, 3,300,000,000 and 4,300,000,000, each | 600 | | 600 | 150 |
| | 300,000,000 and 1,300,000,000, each | 600 | | 600 | |

## Planted bugs

With the code of `082fe164`, `lab/planted/run --sim-only` passed the clean tree and caught all 14. `trust-another-machines-clock` no longer applied, and was made again with the same change. Seed 115 catches it.
The drill's half was not run.
