# A paused kernel that still voted

A test of the client libraries paused a ledger's kernel, began a settlement, and waited for a hold at the other ledger. It sometimes waited in vain: 3 times in 37 on a crowded machine.
In two of those the settlement had committed, with the paused ledger's vote. Linux gives SIGSTOP to one thread, and the others run on until that one has had a core.

The Python rig and `Network::pause` now wait until every thread has stopped. No test's steps or limits changed. The Python test then passed 40 times of 40.
The same cause is likely, but not shown, for one failure each of `a_slow_settlement_is_explained…` and `a_leader_that_may_have_been_replaced_writes_no_backup`, on a crowded machine. The second did not recur in 80 runs without the change.

**Cost.** None; only the rigs changed.
