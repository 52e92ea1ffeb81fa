# The simulator

The kernel was written in one go, about 9,500 lines that had never run. The simulator was written at the same time
against its interface alone, and was the first thing to run it. This is how it judges, what it found, and what it missed.

Times are from a 32-core machine that was shared with other builds and runs, so they are upper bounds.

## What the oracle may know

The obvious oracle reads the kernel's tables and checks their invariants. It would share the kernel's idea of what is
right, and break with every change of layout. This one knows only what vats and clients did and saw. It reads a
kernel's row counts and digests once, at the end, to see that nothing is left.

That leaves two problems.

**A vat sees only handles that last one crank, so how does the oracle know what a reference is?** Each body carries a
label for each of its references, and an object's class is its label. Every reference that a crank meets is checked
against its label and against the others in that crank. A promise gets a new route number each time that it is passed,
because it is relayed, and order holds only along one route. The one body that can carry no label is the bare
`{"$ref": 0}`; for that the oracle looks up what the promise was decided as.

**A crank that ran may be undone by a crash.** Each fact enters the model as its crank runs, and also goes in a
journal for its kernel. A rollback, a crash and a restored disk all cut that journal back, by the same code. A fact that
is not yet durable is invisible to other kernels, so "nothing leaves early" needs no check of its own at the gate:
seeing such a fact is the failure. A fact that had been durable is not undone but *lost*, since others may have seen it.

To know how far to cut, the oracle first used the log's index. A restored backup numbers its log afresh, and Raft adds
entries of its own, so that needed a correction for each. Now the simulator adds one row to each record, its number.

**Leniency is the danger.** The first version allowed `PeerRestarted` and *in doubt* anywhere once any disk had been
lost, and excused any broken reference from being equal to itself. The second excuse hid a real bug, which the drill
found (below). Now each excuse covers only things made before the loss, and identity is excused only after a new
incarnation that kept its vats, or a retirement.

## What a seed should do

Each seed draws its own mix of actions, and leaves a quarter of them out. It also draws its limits: slices of 1, 2 or 5
rows, a checkpoint every few kilobytes, windows of 200 bytes, and in a third of the seeds queues of 2 to 40 entries.

The first version planned a fixed amount of client traffic. It averaged 1,210 cranks, and one seed of 2,000 had 79,
because its faults kept the clients out. A seed now adds clients and faults until it has run 2,000 cranks. It also made
only 8 handoffs a seed, since an even choice seldom holds a third kernel's object and sends it on. An action that
relays one object along a chain of vats made it 80, with three claims crossing a drop where there had been one in six seeds.

The aim was 30 ms a seed. At 1,210 cranks it was 22 ms, with a flat profile: about 15% in the allocator, and no function
of ours above 2%. So the cost is the real code, and the run was left at about 50 ms for 3,100 cranks. Three copies cost
about twice that.

2,400 seeds reached 97% of the kernel's lines. What they missed was mostly refusals of bad input, which other tests
cover, and traces cut short by their size limit. Writing a scenario for those found a leak (below).

## What it found

The first 100 seeds: 20 passed. Six scenarios of 78 failed. Of the 80 failing seeds, more than half were the
simulator's own mistakes, such as taking every failure of a resumed call for a trap.

| Bug | How it showed | Fix |
|---|---|---|
| A's `p` is fulfilled with `[q]`, and B's `q` with `[p]`. Each relay of one mentions a new pending relay of the other, so they unrolled for ever: 41,904 resolutions in a minute | With the next, about 40% of seeds never went quiet. The scenario for this known fault had both promises in one kernel, and passed | A passed promise carries a signed name of its origin. The origin uses its own promise in place of the relay |
| A call to promises that follow each other was forwarded round the ring for ever, making a promise at each hop: 20,923 in a minute. Its own passing marked the ring as changed, so the ring was never rejected | The same seeds | After eight hops a call waits where it is |
| A mass drop filled the stream ahead of other calls | A bystander waited 85 ms of a 213 ms job that dropped 500,000 references | Jobs rest 4 µs for each drop that joins a long outbox; the wait is now under a tenth of the job |
| A disk is rolled back unnoticed, and its peer begins a new incarnation before they meet. The old disk told its vat *did not run* of a call that had run | 1 seed in 5,000 | A hello hands back the mark of a pair that has ended, so the old disk is fenced |
| A small garbage cycle that pointed into 300,000 live objects was never collected, because the trace spent its limit on those | A scenario written for lines that no seed reached | A suspect that is tried alone explores nearest first, and large maps last |
| A cycle of promises through two kernels that have retired each other is never found | 1 seed in 2,000 | It was first called a limit, and the simulator changed to part a retired kernel from everyone. The independent check objected that the contract promises otherwise, and that a long cut does the same. Such a trace is now relayed along the cycle's own links, [for garbage too](cycles.md#one-kernel-several-routes) |
| The first version of that relaying let a kernel join a trace late, so that it seemed to have answered for objects that it was never asked about, and their cycle leaked | 2 seeds in 3,000, before it was committed | Only a trace for promises takes a kernel on late |
| The fix for unrolling ended it, but each mention still made a new relay. Promises that hold each other were copied along every path between them | Seed 99,523 of the first full run grew to 128 GB, and 2 more in 100,000 never settled. Fifteen promises on five kernels are enough | A peer gives each promise an alias, and a known alias is the same promise. The simulator now stops at a seed that runs away, and names it |
| A kernel that held only a handoff's pin or an answer for a peer never dialled it, so never learned that it had ended, and held them for ever | 5 seeds in 100,000 | Those count as a reason to dial |

For the unrolling, three simpler fixes were rejected on paper. Sending a promise back to its decider by its own number
cures rings of two, but not of three. A limit on depth lets `p = [q1, q2]` double at each step until then. An index of
origins at every kernel would let a liar register its own relay under an honest promise's name. The aliases are a
compromise on that last point. Long chains of nested promises merge by origin, since
[nothing less](unproven-claims.md#a-promise-by-two-chains) bounds the number of copies. The fifteen promises then cost 155,000 entries, which is much, but ends.

Two more came from reading the kernel while teaching the simulator's lying member to speak. Any member could tell any
vat that any one-way send had failed; a call now carries a signed receipt. And each incarnation that a member invented
made a row that lasts for ever; there is now a limit for each boot.

## What it missed

| Bug | Found by | Why not here |
|---|---|---|
| A reference whose home had ended arrived as a new object each time that it was passed | the drill | The oracle excused it. It no longer does |
| A promise that was due to be rejected as `PeerRestarted` was rejected as `Abandoned` if its resolver went first | the independent check, by reading | The oracle accepts `Abandoned` unless the resolver turns up again |
| Among 300,000 calls that rightly wait, a new promise cycle was not rejected within 60 s | the independent check | A seed has a few hundred promises |

Each is now a scenario. The simulator says little about scale, and nothing about speed.

With three copies, 3 seeds of 30,000 failed because the oracle was wrong. It took whatever a new leader booted from as
durable, but Raft may still drop the end of that log, or bring back entries that it lacks. The oracle follows one
history, so the simulator now boots a leader's kernel once its log is committed. A real node boots at once, and the
drill covers that.

Two more seeds in 100,000 failed the check that all traffic stop within 60 s of healing. We took the check to ask too
much, and gave upkeep 180 s. It has 60 again, and that found a real fault.

- In one seed a pin waited for the once-a-minute check of an idle link. Whatever a kernel holds for a peer now counts
  as owed, so it dials at once.
- Later, batches were cut to fit the peer's credit, and a window of a few entries passed about one entry a round trip.
  Two seeds in 100,000 took over 60 s, and in one of them a promise took 50. The looser check would have passed both.
  A batch that must wait for credit anyway now asks for up to 4 KiB. The slowest of 100,000 seeds then took 38 s.

Two seeds of that run failed because the simulator's operator had lost track of pinned URLs: an import was committed,
its answer was lost, and its repeat was refused or made in yet another incarnation. It now asks again at the end, and
counts each lost answer.

## Do the checks bite?

The planted bugs, each over the first 300 seeds:

| Bug | Seeds that failed |
|---|---|
| Release before sync | 300 |
| Accept a duplicate | 244 |
| Skip a rollback | 224 |
| Skip the collector's second pass | 130 |
| Acknowledge before sync | 93 |
| Honour a stale drop | 55 |
| Discard on giving up | 46 |

Those are coarse, so fifteen one-line mutations of subtler rules were tried as well, over at most 1,000 seeds:

| Mutation | Seeds that failed |
|---|---|
| A follower keeps its leader's *did not run* | 97% |
| A claim counts as a mention | 67% |
| Reconciling saves no rows | 35% |
| A wait with a timer counts as a cycle | 19% |
| A dead one-way send is not reported | 16% |
| An old disk is never fenced | 8% |
| A pin is released before the claim is answered | 6% |
| No embargo | 2.7% |
| A wait for the first promise needs all of them | 1.2% |
| A crash forgets that entries may have left | 0.9% |
| A trace ignores uses in flight | 0, then 4% |
| A trace ignores references in flight | 0 |
| Watchers on other kernels are not told | 0 |
| Open promises outlive a restart until their timer | 0 |
| A hello that is out of date is accepted | 0 |

The two about traces mattered, since they free live objects. They survived because every ring had two kernels, and the
tracer's own questions queue behind the traffic that they are about. With rings of three and one slow link, seeds catch
the first, and a new scenario catches the second. Scenarios assert the next two. Nothing catches the last.

## The full runs

Seeds 0 to 99,999 pass with one copy, and with three, on 20 machines. The run just before, which differed only in the
time allowed for upkeep, counted these with one copy:

| Path | Times |
|---|---|
| Cranks | 315,675,001 |
| Faults | 1,134,094 |
| Handoffs | 8,312,227 |
| Stale drops | 1,134,594 |
| Claims that crossed a drop | 290,654 |
| Torn tails | 26,762 |
| Fences | 9,783 |
| Flipped bits detected | 3,206 |
| Objects collected from cycles | 23,321,290 |
| Promises rejected as `Cycle` | 1,338,279 |

The last two kernel bugs each showed in only a few seeds of 100,000, and seeds 0 to 9,999 passed with both in place.

## Fuzzing

Five minutes each, on one core, found nothing: 10 million runs of `frame`, 171 million of `entry`, 18 million of
`value` and 2 million of `log`. Nor did 90 s each with AddressSanitizer, after the last change to the formats.
A decoder that accepts an entry is only the first line, so the lying member also sent
live kernels 1.5 million batches of well-formed nonsense, answering their traces and comparisons with the right IDs.
None made a kernel panic, or left a row behind once the liar was retired.

That nonsense is always small. Reading the tracer found three lies that need size, and each is now a scenario in
`false_traces.rs`.

| The lie | What it did | Fix |
|---|---|---|
| A `Relay` of nearly 4 MiB | Stopped the kernel, which could take that entry but not send it. An honest answer did the same if `slice_rows` was very large | What does not fit goes on as `Lost` |
| A thousand invented routes to one kernel, and 20,000 of its objects | Made 20 million copies of seeds in the tracer | The copies are counted, and the trace stops short |
| 20,000 questions with nothing to answer | Raised fivefold what a whole trace would take from a peer | Only what describes the store counts |

## Two seeds of a later sweep

Seed 303734, with three copies, found that jobs could starve. They wait while checkpoints are two epochs behind, and
steady traffic kept them four behind, so a settled promise never woke its listeners. Each checkpoint now gives jobs and
collection a few steps, whatever is behind. The seed is the only test: steady load on one copy did not reproduce it.
In that seed a wiped copy also never caught up while the traffic lasted. The likely cause is the simulator's 32 KiB of
kept log (1 GiB by default), but that was not confirmed.

Seed 339091 is a limit of one copy. A kernel ended a vat and said that a queued call did not run. Its disk was then
rolled back unnoticed, to when the call was still queued, and it ran. That disk looks just as it would after a crash
before the vat was ended, when the call must run. The oracle allows this only for a vat that was ended before the
rollback. The seed has since changed, so a scenario holds the case, and `docs/promises.md` states the limit.

## The seeds of 0.4.0

At 12ecf9f, 19 of 60,000 seeds failed: 8 of 40,000 with one copy, and 11 of 20,000 with three.

| Seeds (three copies in italics) | Cause | Now |
|---|---|---|
| *7360, 13880, 19435* | A key expired while its repeat waited for a turn, so the call ran again | Fixed, with a scenario |
| 21632 | An outbox that was too cold to trim reported a failure a second time, after a crash | Fixed, with a scenario |
| 21700, 24753, 39467 | The oracle gave a forged name no home, so a call to it could not cross a retired pair | The oracle is corrected |
| 10756, 25891, *568, 2367, 4696* | The check for quiet never saw every record synced, since outcomes kept expiring and such records wait 1 s | The check is corrected |
| 12522, 26542, *8158, 9090, 10756, 11058, 14910* | Calls waited 63 to 147 s at a kernel that was held up by its checkpoints | Fixed, with scenarios: see [admission](admission.md#a-kernel-that-is-slow-for-good) |

The last row's seeds all have epochs of 2,000 bytes and slow checkpoints, so a kernel runs about 100 cranks a second while the
simulator keeps adding clients. Admission counts a stall as at most 25 ms of service, so it is slow to call that overload, and
over 7,000 requests gathered at one door. Capping the simulator's load made them pass, and was taken back, since it is the kernel that
should refuse. Once their duplicates were cured, *7360* and *13880* failed in this way too.

## An answered call as a dead letter

By reading, a trim that was late behind a resolution could list an answered call as a dead letter in doubt. A scenario
did so with 40 calls of 40. The oracle could not have seen it, since it does not read dead letters.

The earlier fix, for a failed one-way send, made that entry wait for the trim. Doing so for every resolution would have put a
cold read in front of each answer. The fault was that two things were one: saving how far the peer has acknowledged, which needs
no read, and removing the chunks, which does. They are now apart. Every entry is then saved no earlier than the
acknowledgement that came before it, and the special case is gone.

## Five excuses taken back

| The oracle | Now |
|---|---|
| did not know that keys expire | A repeat may run again only if it reaches the kernel a whole retention after the call's last crank |
| accepted `PeerRetired` for any forged name | Only if the home that the name gives is retired, by a kernel that can hold it |
| believed a kernel that declined a call | The store must have said that it is full, the call must be a peer's, and by the oracle's own record its crank must add something and remove nothing. The refusal is a fact in the journal, so a crash undoes it. |
| excused every unobserved call with an expiry | It must have expired, have gone to another kernel, and not have been overtaken by a call that arrived in time. A call to a promise need only have expired. |
| took a kernel for quiet while any records were unsynced, if its outcomes were expiring | No other count of work or rows may have changed, and it may have no job |

A sixth was found on the way: one crank that ran out of fuel made the oracle accept every refusal for the rest of that
seed. It now excuses only that vat's shedding. None of the six had hidden a bug in the seeds run since. The check on
declining raised three false alarms in 3,000 seeds, for an object that was created and revoked in one crank.

Following every expiring call would have made that check exact. It was rejected because a result that nobody holds is the
case in question.

## Paths that no seed reached

Counters showed that with three copies a leader was never told that its disk was full, never stepped aside when its machine
could not run a vat, and never had a disk hang. All three now happen. In 500 seeds a leader had those troubles 46, 75 and 32 times.

A count of the seeds that take over 30 s and over 45 s to settle shows a miss of the 60 s coming. Forcing the shape of
those seeds on all, for a few hundred, found in minutes what takes 100,000 ordinary ones.

## What a seed costs

About 0.11 s with one copy and twice that with three, on a busy machine, and the profile is flat: `memmove` has 7 to 9%, and no
function of ours 2%. Link-time and profile-guided optimisation for the machine's own processor saved 12%, with the same fingerprints.

## The full runs of 0.4.0

At d0e7d01, seeds 0 to 99,999 pass with one copy and with three, each run once. The program was the simulator alone, built
with the optimisations above. It took 36 minutes on 32 cores that other checks shared.

| Path | One copy | Three |
|---|---|---|
| Cranks | 301,219,186 | 327,409,706 |
| Faults, and hung disks besides | 1,330,744; 37,348 | 1,437,810; 37,790 |
| Calls withdrawn as expired | 825,097 | 858,169 |
| Sends refused as late | 77,876 | 56,334 |
| Cold rows fetched, and reads that waited | 199,331,876; 25,067 | 187,644,354; 22,980 |
| Cranks run aside | 17,756,756 | 19,792,447 |
| Calls refused as overload | 1,678,687 | 1,401,865 |
| Calls declined for want of space | 146,190 | 472 |
| Leaders that could not run a vat, whose disk had hung, or was full | | 14,606; 5,649; 8,803 |
| Syncs that freed the log before their round ended | | 127,295,752 |
| Checkpoints sent to a copy | | 252,060 |
| Seeds that settled in 30 to 45 s, and in over 45 | 24; 2 | 33; 0 |

Pruning is the example vats' own work, so no seed reaches it. With three copies four calls were in doubt. No state is lost there,
so the oracle allows that only for a forged name or the retired liar; the four were not looked at.

A run at d4a1fdc was stopped for later changes, after 13,500 seeds with one copy and 12,500 with three. Seed 2693 had failed, by the
oracle's fault. It kept one outcome for each promise, with a count of those who had seen it. A peer's excused loss raised that
count, so the outcome outlived the crash that undid it. Each outcome is now counted apart, and that seed passes on the same kernel.

All eleven planted bugs were caught by the simulator at d0e7d01. At a880ed6 the drill also caught the six that it judges. For four of those its first
complaint was that a kernel's records could not be read, which names no broken promise. One patch had still applied and no longer compiled.

The margin is thin for a kernel with tiny epochs, slow checkpoints and cold rows. Its queues are each bounded, at 20 s for
the door and 30 s for a slow vat, but a call can wait in several, and nothing bounds the sum.

## The full runs at `c3520c9`

Seeds 0 to 99,999 pass with one copy and with three, each run once. The program was the `vatkeep-lab` that ran [the drills](many-machines.md#the-runs-of-c3520c9). It took 129 s on 61
machines of 8 cores, or 99 machine-minutes.

| Path | One copy | Three |
|---|---|---|
| Cranks | 301,179,250 | 327,276,341 |
| Faults, and hung disks besides | 1,323,009; 37,431 | 1,431,820; 37,638 |
| Calls withdrawn as expired | 817,784 | 861,597 |
| Sends refused as late | 86,914 | 66,468 |
| Cold rows fetched, and reads that waited | 198,677,910; 25,633 | 186,896,401; 22,980 |
| Cranks run aside | 17,407,785 | 19,649,026 |
| Calls refused as overload | 1,580,375 | 1,363,655 |
| Calls declined for want of space | 146,750 | 618 |
| Leaders that could not run a vat, whose disk had hung, or was full | | 14,642; 5,779; 8,541 |
| Syncs that freed the log before their round ended | | 74,962,790 |
| Checkpoints sent to a copy | | 248,131 |
| Seeds that settled in 30 to 45 s, and in over 45 | 30; 1 | 36; 0 |

With three copies one call was in doubt, which the oracle allowed; it was not looked at.

## Batches in random seeds

No random seed formed a batch: the random vats offer none, and only six scenarios used the till that does. So the seeds' count said nothing of the path that most calls now take.
From seed 5,000,000,000, two tills take bursts of keyed calls and their repeats under all the other faults. A seed joins about 130 calls with one copy, and 210 with three.
Teaching the random vats to take batches would have put items under the whole oracle, but that was not built. So items are not passed on, pipelined on or sent to another kernel.

| Planted bug | The simulator | The drill, on `power-cuts.toml` |
|---|---|---|
| Two items get each other's outcomes | The first seed | One pair in 15,078 operations; 1,108 pairs at 6,000 swaps a second |
| A repeat of an open item runs again | The first seed | 2,035 outcomes changed. A run by name passed. |
| The filter of absent keys lacks the newest run | The second seed, by an assertion of the kernel | **Missed,** also in 118,000 swaps. Those stores are probably too young to get a filter. |

The simulator also caught the eleven older bugs, each by seed 153. No bug was planted in a vat's own batches, such as the ledger's.
