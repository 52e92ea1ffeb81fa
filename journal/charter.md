# A roster that governors sign, and that spreads by itself

## The problem

Tried as a new network would, 0.5.0 needed every member to act for each admission, key change and expulsion: 18 to 39 `apply`s among twelve members, and by
arithmetic 1,200 acts for one rotation among 600. The scheme's operator could suspend no one. The cure may have no master, must reach a kernel that was down, and
must never bring back a withdrawn key. The designs were weighed on paper, and only the last of each table was built.

## What orders the changes

| Option | Why not |
|---|---|
| The directory vat keeps the roster | It is a master. A kernel needs the roster to reach it, and a follower or an unconfirmed store runs no vat. |
| A signed snapshot with a version | Every change is as large as the network, and needs the governors, even a member's own. |
| A chain of numbered changes | Signatures take days to collect, so of five open proposals four would be void. Two with one number fork it, and either choice undoes one, which may be a withdrawal. |
| A graph in which each change names its parents | Replaced governors can always sign a change with old parents. |
| **A set that merges in any order, with terms** | Chosen. Only appointments of governors are numbered. Each lists the decisions that it upholds, and any other of the old governors' is refused. |

A reinstatement names the suspensions that it ends. A withdrawal or an expulsion is for good. Two admissions that clash give the name or key to neither, since a
rule such as "the lower digest wins" lets a late one take over a name that payments go by.

One case has no good answer. A decision that honestly crossed an appointment looks exactly like one that the replaced governors signed afterwards. To honour it
leaves a founder's first key its power for ever. To undo it brings back a key. So it lapses, but what it shut out stays out where it was in force, and an alarm asks for new
signatures. `submit` refuses an appointment that misses a known decision, so this takes a cut, or two submissions within a second. Rival appointments are alike: a rule that
made kernels agree would let old governors take the network back, so each keeps the first that it heard.

## A member's own changes

| Option | Why not |
|---|---|
| A card with a version, where the highest wins | Any old key signs a higher one. Three copies that each add a key lose two. |
| Refuse whatever a withdrawn key has signed | A kernel that heard the thief first refuses the owner for ever, and no one else finds out. |
| Each key commits to the next in advance | Both are on one disk, and are stolen together. |
| **Keys descend from the admission, and a withdrawal names the rightful heirs** | Chosen. It is a function of the set. |

Its price is that a thief with an old key, and a kernel that will pass its word on, can shut the member out until governors admit a new key. That loses time and no money. A new key
signs its own addition; without that, a member could claim another's key and so void it.

## How it spreads

| Option | Why not |
|---|---|
| Frames on the links | Most pairs of 1,000 have no link, followers have none, and a link needs the keys that the change is about. It would be on the kernel's thread. |
| The submitter dials everyone | One kernel makes 1,000 handshakes, and if it dies half-way the rest never hear. It remains as `charter spread`. |
| **Short connections with their own ALPN name** | Chosen. It changes neither engine nor link, and 0.5 refuses it in the handshake. |

Whom to tell was simulated, for 1,000 kernels and 100 changes each. A tenth of the kernels being down changed little.

| Each that learns tells | Most hops | Kernels left out, on average | Dials |
|---|---|---|---|
| The next 2 | 500 | 0 | 2,000 |
| 3 at random | 13 | 60 | 2,800 |
| 5 at random | 8 | 7 | 5,000 |
| **The next 2, and 3 at random** | 8 | 0 | 5,000 |

## Where it is kept

An admission with two signatures is about 900 bytes of JSON. So as one row, or one file that is replaced, each change would write 900 MB on a machine with 1,000 kernels. It
is a file that is appended to. The log has only a mark: the network, the term and a count. By that a new leader or a restored store knows that it lacks something, and an
ordinary failover waits for nothing.

## With 1,000 kernels

One run of `bench members` on the benchmark machine gave a `spread_s` of 3.57, with 2.2 to 2.7 s for each change but the admission, and 0.43 s for a kernel that had been down.
All 61,650 payments were right. But their p99 rose from 18 ms to between 1.7 and 4.1 s during each change.

Every kernel parsed its whole file to see what to append, worked out every seat, built its roster twice, and synced a mark, all at once. It now appends from memory, works out only the seats
that a statement is about, builds the roster once, and if it is an only copy marks a few seconds later. Those were found by reading, not by a profile, and were not measured singly. The
roster, and the list of digests in an exchange, still cost in proportion to the members.

A profile then showed two fifths of the side thread in P-384. A rustls server ranks key exchanges itself, so every dial had also taken a second round trip. Members now offer only X25519.
That change alone, in three alternate runs of `bench members --calm-s 2 --probe` at 76f2b554 and its parent:

| | `spread_s` | Bystanders' p99 in each change, s | Their calm p99, ms | CPU of the whole run, s |
|---|---|---|---|---|
| Before | 2.15, 1.43, 1.61 | 0.8 to 3.3 | 48, 15, 23 | 985, 744, 814 |
| After | 1.02, 0.91, 2.55 | 0.5 to 1.3; in the third run 1.0 to 4.3 | 40, 25, 4,380 | 651, 568, 746 |

The host was short of processors in the last run. No payment failed in any. The waits still miss twice the calm. A thousand kernels share 32 cores and one disk, and each makes five dials and two syncs at the
same moment: a bare probe of syncs and hops waited up to 0.7 s beside them, and once 1.0 s, and longer in the last run. What is left of the profile is flat. Spreading more slowly would flatter this benchmark, and leave a stolen key good for longer.

## What no design here can close

Each has a test that is expected to fail.

| Gap | Why |
|---|---|
| A withdrawal that crosses an appointment, or follows a rival one, holds only on its own side | See above |
| A withdrawn key can withdraw its successor | The owner's rotation and the thief's look alike, and no kernel knows which was first |
| A kernel that missed a change admits the old key until it reaches a member that has it | To wait at each start would stop two banks whenever the rest are away. [A restore does wait](bugs/restore-with-old-files-forgot-a-withdrawal.md). |

## What went wrong

The mark was first written only once two copies had the charter. But a copy takes none until the mark has told it the network, so no kernel with three copies could join.

A kernel that was behind its mark was first released by agreeing with any member. A suspended member that had been down would have agreed with the old charter. It now waits for the count.

An expulsion retires the member at every kernel, and each at which it held a reference then asks all the others about it. With a mandate's reference kept for each pair, that
would be a million handshakes. So a [connection by name](paying-by-name.md) keeps none.

A second reading found that a lapsed suspension ended with no alarm, that a key withdrawn between a founding's drafting and `join` stayed in the charter, and that
`submit` took a card which the member's own changes had overtaken. Each now has a test.
