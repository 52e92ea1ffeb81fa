# Four copies

## The problem

Three copies have two faults that no rule can mend: [a copy that is resumed with its memory](bugs/copy-resumed-from-a-snapshot.md) can lose a confirmed write, and
[a crash beside a dead machine](bugs/crash-beside-a-dead-machine.md) needs an operator. In both, two quorums share one copy, and it may have forgotten.

| Layout | Two quorums share | In the model, with one copy that goes back |
|---|---|---|
| 2 of 3 | 1 | Loses a record |
| 3 of 5 | 1 | Loses a record |
| 3 of 4, plain Raft | 2 | Loses a record, if that copy leads |
| **3 of 4, with the rules below** | 2 | Loses nothing, and no read is stale |

The `raft` crate's majority of four is three already. But a leader that goes back writes other entries with the same indexes and term, and Raft's
every comparison takes those for the same. We call that a **fork**.

## Telling two branches apart

| Option | Verdict |
|---|---|
| A counter on each link, which shows a leader that it has gone back | It races: the leader need only count as far again. And a follower may hold the old branch before anyone knows. |
| Send every uncommitted entry again, and compare the bytes | No commit index is saved, so each restart would resend the log since the checkpoint, or a whole store. |
| A second round for each commit, as in PBFT | It would also remove the wait described below, but doubles each commit. |
| **A digest of the log at each entry** | Chosen. Eight bytes of memory for an entry, and one field in the checkpoint's header. |

The digest is a sum, so that it can be worked backwards over entries that are kept for the archive. Stores of 0.5 begin counting at different places, so it
begins anew at each change of members, and that entry holds the digest before it.

## Electing after a fork

A vote counts only if the candidate holds the voter's log. That is safe, but two copies on each branch then elect no one, ever. The way out is that a fork names the
culprit: it is that term's leader, so the others are truthful. Two of them on one side leave too few to have confirmed the other.

The first design had the leader say that it was the author. But it can go back to before its election, or be wiped, and then denies it. So each *follower* saves that
it followed another in that term, which the author can never have done. That is one more ballot sync at each follower after an election.

With the leader and one follower on one branch, one follower on the other and the fourth copy away, either branch may be confirmed. The kernel must wait, and says so.

## The model

crates/copies/src/forks/model.rs plays two terms and tries a third election from each state, with logs of up to three entries, and calls the code's own functions to count votes.
Keeping the forgetful copy's past in the state, as the first sketch did for a single entry, was not needed: a copy that may return to *any* earlier state, any number of times, has no
state at all. With every pair of rival candidates in both terms there were 4,257,969 states, all safe, in 110 s. The tests keep rivals to one term, and take 3 s.

It leaves out changes of members, checkpoints and rejoining. The seeded world has those.

## What the model could not show

These came from reading the crate and our own code against it.

- A heartbeat commits by index alone, so a resumed follower could commit, and checkpoint, an old term's leftovers. With three copies the crate panicked if its log was too short. Either now rejoins.
- Votes also carry a commit, by index and term.
- A checkpoint was declined if the log had its index and term.
- A resumed leader can write the *same bytes* for a second call, and the followers would confirm it by the first. Each record now has the leader's clock in microseconds, as does each round for a read.
- A rejoining copy votes only for a log as long as the longest that it heard of, which may be the losing branch's, or may have died with its leader.

Each rule was taken out of the code in turn, with 300 seeds of snapshots among other faults, and the named tests:

| Taken out | First seed to fail | Named tests that failed |
|---|---|---|
| All screening of messages | 5 | 6 |
| Digests of entries | 16 | 3 |
| The leader's check of answers | 6 | 4 |
| Weighing votes | 85 | 2 |
| Keeping a leader's own entries | 163 | 1 |
| Counting rivals' votes | 49 | 2 |
| Witnesses | 111 | 1 |
| The clock in each record | none | 2 |
| No floor in a forked term | none | 1 |
| No floor from a copy that has gone | none | 1 |
| The digest of a checkpoint | none | 1 |

With every rule, 6,000 seeds of that pass, and 5,760 of crashes and a lost disk beside a dead machine. A model of three played terms did not end in ten minutes.

On real processes a paused one stands for the snapshot, while a second runs on a copy of its files. That cannot fork a term, so forks are tested only in the model and the seeded world.

## Cost

`dead-site.toml` has only one follower near the leader. With four copies each commit then waits for a far one, and in one run on a starved host its calm median was 178 ms, and its p99 258, over the limit of 250.
Three copies have had 36 and 40. So four need three sites that are near each other. The longest wait when the leaders' site died was 1.19 s, as with three.

## Not done

- Three copies do not use the digests. They would catch most resumed leaders, but promise nothing.
- A replacement under a new number passes through three voters. Five would be no better, and a joint configuration was not built.
- Four copies spare no follower, so they make more syncs than they need.
