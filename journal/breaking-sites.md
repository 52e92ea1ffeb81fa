# Trying to break relays, moves, the single sync and the upgrade from 0.5

A second reading of these changes, with trials on real processes in a network namespace. The machine was overloaded, so no time here is a benchmark.

## What broke

| What | Outcome |
|---|---|
| [One stretch of zeros](bugs/zeros-over-the-echoes.md) lost confirmed groups unnoticed | Fixed. The other cases in which one sync is weaker need two separate damages, or a file that has gone back in time. 0.5.0 promised neither. |
| A copy of 0.5 won an election and exited | Fixed, as below. |
| `mixed-versions.toml` failed 6,432 of 17,773 operations | The drill had left out a step of the upgrade: an escrow of 0.5 must connect a ledger of 0.6. With three copies it now passes. |
| With one copy, 332 of its timeouts still end in an error | Ledgers are now [upgraded first](exact-books.md). |
| Up to 276 of its operations never got an outcome, also with 0.6 alone | It looked like a hang, and was the drill's client. After a lost try it gave up only if a look-up found no key, and not if that found a refusal. |
| The witness's `upgrade` failed one claim, about 100 times a run | A ledger of 0.5 cannot confirm a refund, so a later escrow gives an error, as the manual says. The judge now excuses that one error, in an upgrade alone. |
| A seeded test had a failover of 184 ms | The leader was ready in 80, and the model kernel then drew no write for 100. 12 seeds in 2,000 were over the limit. It now writes at once, and the limit is 100 ms in place of 130. |

## A copy of 0.5 beside two of 0.6

The rules that keep an earlier release from being elected had been deleted as serving only 0.4, with nine tests and a known issue. The reasoning was that an
upgrade takes the leader last. But the old leader need only stall before its turn, and a copy of 0.6 leads.

The trial upgraded both followers under load, paused the old leader for 2 s, and killed the new one.

| Option | The copy of 0.5 won and exited | Confirmed calls lost |
|---|---|---|
| No rule | 8 times in 12. Nothing was served until it was started again. | None |
| **The rules of 0.5, with 0.5 as the earlier release** | 0 in 8 | None |

A wrong guess was that the copy could not rejoin after its exit while the third was dead. It could, as either release, so a supervisor would have ended each outage in seconds.
The rules are back all the same, since 0.5.0 promised them. A ballot's last byte now numbers the latest release that has led, since 0.5 left it at 1.

The known issue is back too. In record/822 two copies of 0.5.0 exited 26 times, and lost nothing.

## What held

| Trial | Result |
|---|---|
| Twelve cuts between a leader and its peer, each followed by a pause, kill, isolation or hand-over of the leader, or a kill or pause of a follower. Clients asked a random copy to relay. | 9,212 calls on streams and 2,005 of the peer's sends were all kept, in order. None of 5,442 reads was stale. |
| A relayed peer's key is withdrawn at a follower | Its next call waited until it had a new key. |
| A follower's own key is withdrawn while it relays a stream | The stream closed, and the next call did not run. |
| A peer is paused for 15 s under sends. A peer sends calls of 500 KB for 70 s, about filling each copy's 50 Mbit/s. | The term never changed. |
| A single copy is rolled back in place. Its witness has one copy or three, of 0.5 or 0.6, is restarting, or has its leader or a follower cut off. | It answered nothing, and was fenced, in all seven. |
| A store of 0.5 is moved. Claims come from a stale copy, a stale backup and a second copy. The grant is tried at copies of the target, one of them by hard links. | One heir. Six other copies served nothing, even after `move cancel`. |
| One of three copies is moved | Refused |
| A backup starts beside a calling original, six times. One member has three copies, and in half the runs its leader is cut from the backup. | Exactly one served each time. |

The simulator's changed tests and oracle are as strict as before, but for what only 0.4 needed. The planted patches apply.

Not tried: a peer that lies in the protocol, whose words do not reach the choice of leader; paced dials with hundreds of members; the switch of congestion control, which was only read.
