# Two copies

## The problem

Most known losses began with one disk as the only record. Two of them are silent: a disk that is [rolled back](bugs/lone-disk-rolled-back.md), and one that loses both syncs of its last commit.
Not everyone has three machines, and the program refused two.

## Options

| Option | Removes one disk as a cause | Cost |
|---|---|---|
| Make restores more exact, row by row | Never of the two silent losses | Thousands of lines, guessed |
| A keeper, which stores the log's tail for a single copy | Yes | About 3,000 lines, guessed. It is a second voter in all but name: changing it is consensus, and its disk can go back too. |
| Two voters | Yes | Under 200 lines. The kernel stops while either is away. |

Two voters already worked in the copies' world, unchanged, so that was chosen. Three stay the default, since a pair has no failover.

## What had to change

- **The second sync.** One of two voters counted as able to confirm alone, because the other might be removed. No change now leaves fewer than two, so only the first voter ever syncs twice.
- **`force-join`** let a restored copy serve from its one disk. It no longer does: the operator lists two copies instead. Reading that code showed a second way in. A store that failed and was opened again counted as one that had served alone, and was excused too.
- **The muster** ran only for a single voter, so copies whose disks had all gone back answered before any member could fence them. It now runs unless some copy has been up since a kernel last mustered. A flag that follows the boot's record would have been simpler, but a failover during the muster would then skip it.
- **Replacing a machine** under a new number needs the old one to commit its own removal, and the newcomer to hear from it. A pair is told to keep the number.

## Evidence

- `no_mix_of_faults_or_old_disks_loses_a_record_that_a_pair_confirmed` runs the three random worlds with two copies, and the simulator takes `--copies 2`.
- `a_pair_loses_nothing_when_either_disk_goes_back_by_one_commit_or_by_many` does both silent losses to real processes with no peers, at either copy, with both killed.

Both disks going back together still loses work in silence, unless a member saw it.
