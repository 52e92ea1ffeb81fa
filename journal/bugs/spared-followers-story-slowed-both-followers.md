# The story of a spared follower slowed both followers
- **Found by:** `vatkeep-witness stories`, on a busy machine.
- **How it showed:** `a_spared_follower_takes_over` stopped with "no follower was spared", twice, and both times just after a hand-over.
- **Cause:** It took `shape_all` to undo a link's own delay, which that does not. After the hand-over, the link to the follower that should be quick still had its 4 ms.
- **Fix:** It shapes both of the leader's links. Its delay, ratio and claims are the same.
- **Cost:** None.
- **Test:** The story itself.
