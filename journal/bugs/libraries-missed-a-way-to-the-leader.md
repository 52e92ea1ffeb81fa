# Libraries missed a relay, or the way back from one

- **Found by:** the independent test of clients (clients/08, 13, 15, and a lead).
- **How it showed:** Rust found no relay within a short time limit, and never left one for a new leader. Python with one address asked for none. Behind one balancer, all stayed with a paused leader.
- **Cause:** Rust's search ended with its request, and its standbys ignored redirects. No library asked again at the address in use.
- **Fix:** The search is a task, and standbys learn addresses. While the leader is silent, every address is asked, that one too.
- **Cost:** A new connection every 200 ms to a leader that has been silent for a second.
- **Test:** `test_calls_with_a_short_time_limit_come_to_a_relay`, `test_a_client_leaves_its_relay_for_a_leader_that_it_was_not_given`, `test_one_follower_carries_a_client_that_cannot_use_the_leader_s_address` and `test_a_balancer_s_address_is_asked_again_when_its_leader_falls_silent` in clients/scenarios/test_finding.py, seen to fail without the fix.
