# Members that start together

## The problem

In `all-restart.toml` 600 members crash at once, and each [musters](../docs/reference/protocol.md#the-muster). They opened 1.5 million connections, with 890,000 sockets at one time, and committed nothing for 15 to 20 s.
Of 359,400 first dials, 354,000 timed out. So those musters ended by giving up, and would have fenced little.

## The floor

A disk that has gone back cannot know which member saw more, so each pair must exchange hellos: 179,700 handshakes. By `perf`, with 200 members, one takes about 1.1 ms of CPU:

| | ms |
|---|---|
| X25519 and Ed25519, at both ends | 0.40 |
| The rest of the handshakes' threads | 0.25 |
| The kernels' threads | 0.30 |
| The lab's proxy | 0.17 |

That is 200 s among 600, or over 6 s of 32 cores. Their boots take about 40 s more.

## What was built

- **A question counts as an answer.** The asker's hello was marked as a probe, like that of a fenced store, and so could not speak for its member. It now also offers no window, which earlier releases ignore. No frame has changed.
- **Each goes round the IDs from its own.** The far half have then asked before their turn comes, so no rule is needed for who dials.
- **At most 16 first dials are open,** and fewer while greetings queue. No member is dialled twice until all have been once, and followers are not sent for one that is only asked.
- **Failures close together put the rest off,** since a member that has yet to start will ask us. Without that, starts that are 2 s apart would cost two dials a pair.
- **Repeats are 25 ms apart,** after the first 32. With three copies on a starved machine, one run had opened 180,000 connections for 4,950 pairs. Its logs had 2,400 refusals, so repeats are the likeliest cause.
- **With copies, the hellos of 50 ms share one record.** Each waited for a round among the copies, at both ends.
- **Followers give a question three seconds before they relay it,** and know one by a spare ALPN name. After one second, each late greeting cost its slow leader two more handshakes.
- **A handshake no longer wakes the kernel's thread.** Its socket moves there once it is over.

- **The window follows the median greeting.** By the mean, one slow machine in twenty narrowed everyone's.

## Measured

All were single runs on a machine that other work left about a third of. So trust the counts more than the times. On an idle machine, `all-restart.toml` then opened 496,000 connections with the final design, and recovered in 15 s against its limit of 10.

| 100 members with three copies, all restarted | Connections in the whole run | Until all commit, s |
|---|---|---|
| Before | 497,000 | 42 |
| Without the later relays, the spaced repeats or the median | 168,000 | 17 |
| With the later relays | 251,000; 108,000 | 30; under 10 |

In the simulator, 100 members make 11,236 dials for their 4,950 pairs if a question does not count as an answer, and under 7,425 if it does. The other changes were not measured apart.

The second row's design went through a power cut of 20 machines with 600 members of three copies, twice. They made about 520,000 TCP dials in the first run, which is the floor of three for a pair. Both runs missed by far:

- Musters ended 12 to 22 s after the power came back, with a third of the cores idle. The median is meant for that.
- A few machines then stayed full for 40 to 80 s, and every kernel that led there answered nothing new. [The code cache](bugs/power-cut-lost-the-code-cache.md) is the suspect.
- One machine started 6 to 9 s late, and kernels with a copy there elected no leader before it was up. That is not changed.

[A third cut](time-at-full-size.md#power-cuts), with the median and a synced cache, had every member commit within 32 s.

## What stands in the way

A question dials all three copies, and two of those connections are only held and dropped. Asking one at a time would need followers to turn a question away, and a second pass for leaders that only a relay reaches. It was not built.

## What failed

**Going slowly only while other members are seen to ask.** That kept a lone start as quick as before, however far or silent its members were. But the sign needs greetings to get through.
When the proxy was short of CPU none did, every member took the rest for silent, and 490,000 sockets were open again. So few places are the default, and only a connection that no machine has taken gives up its place early.
Even that stops once such a dial is answered, since an overloaded network looks far.

These were weighed on paper.

| Option | Why not |
|---|---|
| End the muster 10 s after the start, as before | It would end with members unasked, whenever processors are short. |
| The lower ID dials | A lone start would wait for members that have no reason to dial. |
| Members pass on what they have heard | The handshakes would grow only with the members. But a kernel would trust third parties, or need signed hellos, and earlier releases would take no part. |
| A hello with no TLS | It needs cryptography of our own. |

## What it costs

- **A muster now waits for its handshakes.** With a third of the cores, 600 members take three times as long. Before, they gave up.
- **A lone start among 600** has to get through them. By reckoning, that adds up to 2 s if all are silent or refuse, and 3 s if all are 150 ms away.
- **Members that take the connection and say nothing,** as paused ones do, hold places for up to 3 s each. A few cost nothing, and hundreds [about 10 s](bugs/paused-members-held-up-a-start.md). The lab's proxy makes a cut look like that.

## A second look

**The questions.** Where do the 15 s of `all-restart.toml` go, if its floor is 7.5? Does `bench storm --copies 3` end, and what stalls `returning-members.toml`?
Each needs 32 cores that do nothing else, and the second 29 GB of disk, so they ran on one borrowed machine.
And with a second turn in the muster, and a rig that no longer repeats `connect_all`, does `cluster-peak.toml --copies 3` still set up, and how does it come through a power cut of all? That needs the file's 20 machines.

### One machine

`all-restart.toml` still misses: 14.7, 14.8 and 16.0 s in three runs, with 489,000 to 497,000 connections. The cores are nine tenths busy throughout, so no better pacing can help. To pass, a third of about 440 s of CPU must go.

| | Seconds of CPU, by `perf` |
|---|---|
| Starting, and the first cranks after the muster | About 110 |
| X25519 and Ed25519 | 75 |
| The rest of the handshakes' threads, half of it in Linux | 95 |
| The kernels' threads, over half of it in Linux | 95 |
| The drill's proxy and clients | 65 |

Outside the cryptography, no function has 3%. These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| The handshake's thread answers a stranger's question itself | It saves at most the fourth row, which leaves over 11 s. That thread would need a view of the kernel's tables that has passed the gate. |
| A faster library for the curves | At most 35 s |
| Ask one copy at a time, and followers turn the question away | It makes two dials of three, since the leader is unknown. That saves about a fifth of a muster with copies, and nothing here. |
| Ask only the members that the store has met, and let each first contact leave a mark at one of those | This alone would end the greeting of every pair. But a first contact must then wait while none of those is reachable, or else go unrecorded. And one that lies, or has gone back too, hides the stranger. |
| A question with no TLS, which only a member that has met the asker follows up | Anyone could learn who has business with whom, and could answer in a member's name. |
| A note in memory, which shows that the disk has not gone back | It shows nothing after a power cut, nor if a clone ran elsewhere meanwhile. |
| Elect before the third copy is up | Two copies that have both restarted [cannot know](../crates/copies/src/rejoin.rs) that their disks have all that they confirmed. |

So each way to pass either fences less, or needs members to pass on signed hellos.

### Twenty machines

`cluster-peak.toml --copies 3` ran twice. It set up in 40 and 43 s, so no ledger needed the rig's repeats. Three machines' histories of the first run were not fetched, so its books were never read.

In the second, of b56d7c0a, one machine lost power at the peak, and 20 s later all did. **Every invariant held.** It is void, since the generator was 9 ms late. The hosts took up to 3.3 of a machine's 8 cores.

| After the power's return, s | Half | 90% | All |
|---|---|---|---|
| A copy has rejoined | 1.3 | 3.3 | 3.9 |
| A kernel has mustered | 11.2 | 12.9 | 15.8 |
| A member has committed a new settlement | 12.9 | 14.8 | 19.0, and all but one by 16.4 |

So it misses the 15 s by less than [before](time-at-full-size.md#power-cuts), and refused 3.2% against 10. Nothing here made a muster quicker, so the machines or other fixes account for that. Waiting for a third copy cost under 4 s.

Of 9,466 operations that clients gave up, 9,242 were at the busiest kernel. It committed under 700 a second for 15 s after its muster, and 15,000 in the two seconds after the load ended.
Its leader used about a whole core meanwhile, and was abreast of its peers' calls after 7 s, so only its own clients waited. That machine's clients were told 234,000 times that an operation was pending. What those questions cost was not traced.
