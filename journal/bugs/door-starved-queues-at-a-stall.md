# A stalling kernel took new calls, and shed those that it had stored
- **Found by:** simulator seed 1710001134, with three copies.
- **How it showed:** `QueueFull` at a quick vat, for a call that had been sent 79 s before.
- **Cause:** Checkpoints let the kernel run about 20 cranks a second, amid a failover each second. Turns are shared by time, so about half of those began clients' calls.
  The door bounds each vat's queue, but there were 118 vats. The head of one queue waited 30 s, and was shed as the rules say.
- **Fix:** A kernel that has stalled in the last 5 s takes no new call while its quick vats have over 256 tasks between them.
- **Tried,** on seeds that have the slowest of every setting:

  | The door refuses | Seeds that fail |
  |---|---|
  | As before | 7 of the 10 hardest |
  | While checkpoints are behind, and a vat's head has waited 5 s | 6 of 9, against 7 of 9 without. Each failover restarts that clock. |
  | The same, and operators' shares, imports and deploys too | 4 of the 10 |
  | While checkpoints are behind, past 256 tasks; past 64 | 2 of 18, the 10 among them; 3 |
  | After a stall, past 256 tasks; past 64 | 3 of 18; 3 |

  Checkpoints are often behind while a backlog drains, and its bystanders must be served, so the last was chosen.
- **Cost:** On a disk that stalls the kernel, a flood at one quick vat now has other vats' clients refused.
- **Left:** The rest of those seeds, which have an expected failure. Their operators give thousands of commands, which do not wait for checkpoints.
- **Test:** `a_kernel_that_stalls_runs_what_it_has_stored_before_it_takes_new_calls` in lab/sim/tests/scenarios/backpressure.rs, seen to fail without the fix.
  The seed passed with it, before a change to the copies gave every such seed another story.
