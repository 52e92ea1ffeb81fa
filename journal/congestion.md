# BBR's pause

## The problem

With the near follower dead, a settlement's p99 was 365 ms under BBR and 197 under Reno, over a floor of 150. With 5% loss, Reno had 43% refused.

One flow like a leader's shows why: 500 messages a second of 0.5 to 4.5 KB, each answered. The controls ran side by side, over real TCP between
network namespaces, for 33 s without loss and 20 s with it. BBR's slow answers came at 10 and 20 s. That is its ProbeRTT, which narrows the window to four packets for 200 ms.

| Round trip, loss | p99 and p99.9, ms: BBR | CUBIC | Reno |
|---|---|---|---|
| 30 ms, none | 127, 232 | 35, 38 | 35, 38 |
| 4 ms, none | 12, 41 | 11, 15 | 11, 15 |
| 30 ms, 1% | 168, 316 | 11,600; 42% answered | 10,500; 47% answered |
| 4 ms, 5% | 221, 243 | 6,200; 68% answered | 1,900; 96% answered |

Setting Reno on every connection was the first plan, and the last two rows ended it.

## The choice

A connection uses Reno until the system has resent a packet, and then BBR for 8 s. It looks at most every 100 ms, as it writes. A second run, on a busier machine:

| Round trip, loss | BBR | Reno | **Each in turn** |
|---|---|---|---|
| 30 ms, none | 119, 229 | 64, 80 | 64, 81 |
| 30 ms, 1% | 190, 256 | 11,800 | 136, 272 |
| 4 ms, 5% | 209, 244 | 7,000 | 183, 237 |

These figures are of the model flow, with the same rule. Settlements have not been timed with it on an idle machine.

A system that does not use BBR is left alone, since only root may choose a control that the system has not allowed.
