# A resumed leader lent its own branch, and a confirmed record was lost
- **Found by:** a seeded test of [calm copies](../calm-copies.md), in which a resumed copy meets a dead one. The fault is older than that change.
- **How it showed:** One follower was down. The leader and the other confirmed a record, and the leader was then resumed from a snapshot and wrote others in its place. It was told that it had gone back, and waited. When the first follower returned, it was elected with the wrong branch, or no one was.
- **Cause:** A restarted copy lends the end of its log. The borrower had followed that term, so it passed for a witness of a branch that no follower had confirmed.
- **Fix:** A copy lends nothing of a term that it led, once it knows that the term is forked or that it has gone back.
- **Left:** A resumed leader that crashes before anyone tells it, and then reaches only the copy that lacks the record, knows neither. That is N3: the holder reaches them too late.
- **Test:** `a_resumed_leader_does_not_lend_its_own_branch_to_a_copy_that_was_down`. Without the fix, 3 of its 40 seeds lose a record and 4 never serve.
- **Cost:** The others may have to wait for a copy that really followed that term.
