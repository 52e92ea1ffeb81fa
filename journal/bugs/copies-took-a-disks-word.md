# Restarted copies went on without the last one, on the word of disks that had gone back (N17, N25)
- **Found by:** independent tests of voting out and of four copies. Both were listed as limits with no cure.
- **How it showed:** Two voters came back, one on an image from a clean stop and one emptied or old. Or three of four came back, two on old disks and one lagging. If the last copy was over 3 s late, a confirmed record was lost.
- **Cause:** After 3 s, a copy that had only restarted stood in for one that was not heard. Such runs do look like a plain restart beside a dead machine, and they had chosen to serve in both.
- **Fix:** One rule, and no wait: a copy stands in for another only by what is in memory. One of four needs two that have joined, or all three. One of two voters needs a partner that has finished listening, and knows of nothing that only the third has.
  A clean stop of one of two voters leaves a random token in its ballot and in `/dev/shm`, if that is a tmpfs. The next start removes the second, and a store that has the same token is the very one that was left.
  A floor that came from a copy which has gone since is likewise dropped only beside two that have joined.
- **Tests:** `two_disks_that_go_back_again_and_again_lose_no_record_however_late_or_briefly_its_holder_answers` and `no_disks_from_a_stop_of_two_voters_lose_a_record_however_late_or_briefly_the_third_answers`.
- **Cost:** Beside a dead machine, these used to cost 3 s and now need it back, or `force-join`. One crash at a time still needs no one.

  | Copies | What happens | `force-join` at |
  |---|---|---|
  | Three, one voted out | Both others are down together, and each has crashed, rebooted or lost its store | One whose disk is intact |
  | Four | Two others are down together, or one restarts while another is still catching up | Each that waits |
- **Left (N17):** A voter that goes back with its memory, running or stopped, beside a second lost disk. [The same note after a crash](memory-vouched-for-an-old-disk.md) was unsafe for three voters with one such fault; here it takes two.
- **Tests that changed with that:** three that restarted copies together beside a dead one now give the override, or restart them in turn.
- **Rejected:** Having no token, so that [case core/03](pair-forgot-its-vote.md) needed an operator. Letting one of four stand in once it has finished listening. If it then crashes again, the floor that it had heard is lost, and the others have joined without it.
