# A voter with a slow disk deposed each new leader
- **Found by:** an independent test.
- **How it showed:** One follower's syncs took 400 ms, and the leader died. The other won, stepped down after 0.5 s and won again: 15 terms in 30 s, with no service and no alarm.
- **Cause:** A follower saves its ballot once more when it first hears a new leader, and answers nothing meanwhile. That outlasted the leader's lease.
- **Fix:** Until its first commit, a leader's lease is longer by twice what its election took, which included such a save.
- **That was too little (W67),** as case leads/02 showed in 2 of 10 runs on a crowded machine. Timing each sync there gave 0.44 to 2.6 s, so one save says little of the next. Two waits were guessed from one:
  - The first lease. It is now eight times the election, but at most 10 s more than twice.
  - A candidate's wait for its votes, which went by the voter's usual syncs, and left out a voter that was not sound. Asking again threw away the vote that was being saved. A candidate now asks again only once it hears from enough voters to win.
  The case then took one term in 49 runs of 50, and two in the other, which is not traced. Most served after 3 to 4 s, and the slowest after 9 s, in one term.
- **Left:** Among four copies, a quick voter can still stand against a slow candidate. That costs two more terms or so, as each waits longer.
- **Test:** `however_slow_the_disks_that_a_commit_needs_a_new_leader_serves_after_a_few_of_their_syncs`. The copies' world now holds a copy for that save too. In `a_voter_whose_saves_take_uneven_times_costs_an_election_no_second_term` one save may take six times as long as another.
- **Cost:** A new leader on slow disks that is deaf from the start is replaced that much later. A candidate that is cut off asks again only when a report reaches it, up to 0.5 s after the cut ends. A failover still takes about seven of the slow voter's syncs.
