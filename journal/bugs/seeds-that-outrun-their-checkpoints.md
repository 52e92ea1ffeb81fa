# Rare seeds with copies and several cores take over 60 s to settle (open)

- **Found by:** simulator seeds at `510e1094`: 7 of 10,000 with three copies and several cores, such as 2000002575 and 2000004813. None of 15,000 on one core did, nor any with one copy.
- **How it shows:** `settling` fails while the kernels still make steady progress. With four times the patience, all seven pass every check.
- **Cause, as far as it is known:** each has the slowest disk, on which a step of a checkpoint takes up to 200 ms, and most have a checkpoint every 2,000 bytes. Their kernels then store a few kilobytes a second.
  A seed adds clients and faults until 2,000 cranks have run, so these are left with 10,000 to 19,000 calls, which their clients repeat until they are answered.
- **Not known:** why only seeds with several cores get there. They have more vats, and with cold rows their stints leave most of the tasks that they take: 63,525 against 1,825 that ran, in one kernel.
- **Not done:** to offer such seeds less load, or more time. Either would loosen the test.
- **Test:** `known_issue_a_seed_with_the_slowest_disk_settles_late`. Any change to the code changes which seeds they are.
