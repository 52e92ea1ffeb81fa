# Two tests assumed what only a quick machine gives
- **Found by:** runs of the real-process suites at a machine load of 150.
- **The drill's wiped disk** failed 3 of 58 runs, each with one `ledger_unavailable`. Its judge took a rebuilt ledger to be open once every `connect` had been answered. No `connect` can wait for that, since the ledger needs every escrow's book, and an operator may connect them one by one. That one error is now excused while a `closed_ledger` or `leg_in_doubt` alarm is up, and for 2 s at most. The needless part of those refusals is [W69](connect-is-answered-before-a-ledger-opens.md).
- **One of its next 100 runs failed for another cause.** A restored escrow gave a refund as "a restore has lost the reason", and the judge did not know those words for a report of lost state. It does now, but only for a refund whose own escrow's disk was lost, as a second reading asked.
- **`a_kernel_on_three_machines_gets_three_copies_and_survives_its_leader`** failed once, and in none of 60 more runs. An election, or a follower's doubt of its leader, interrupted a deployment, and `apply` rightly exited with 3 and said to apply again. The test now does so, for that error alone. That copy's log was not kept, so it is an inference that the leader had been starved.
- **An independent reading** found both first changes too loose. The drill's had prolonged every excuse for a lost disk, and the test's had let two deployments pass. Both are mended. It also asked that an interruption count only with an election. That was not done, since a follower that doubts its leader for a moment gives the same error.
- **Cost:** None to the product.
