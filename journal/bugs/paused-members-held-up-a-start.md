# A start among hundreds of paused members took minutes (part of W58)
- **Found by:** reckoning, when the muster's dials were [limited](../starting-together.md). The model in its tests then showed it.
- **How it showed:** Among 300 members that take a connection and say nothing, the last was dialled after 32 to 59 s. The kernel served no one meanwhile.
- **Cause:** Each dial kept one of 16 places for up to 3 s, since silence might be a queue that more dials would lengthen.
- **Fix:** A first dial that is unanswered after 2 s earns four more places. One slow answer shows a queue, and takes them all back. The last of 300 is now dialled after 4 to 5.4 s.
- **Cost:** If members that start together are so starved that no greeting ends for 2 s, each opens several times as many dials until one does.
- **Tests:** `any_number_of_paused_members_cost_only_seconds_however_they_lie_among_the_rest`, seen to fail without the fix. `an_old_disk_is_fenced_by_one_stranger_among_hundreds_whatever_the_rest_do` shows that none is skipped.
