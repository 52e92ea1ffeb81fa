# A change to one copy's own address for a peer took the others back to an address that the peer had left
- **Found by:** the second test of the operator's tools (case operator/88; row 3.8).
- **How it showed:** A peer moved, and then one copy's private address for it was changed. Another copy, whose file had never been
  rewritten, dialled the dead address, and calls waited for good.
- **Cause:** The shared amendments kept one move for each member, so the private change replaced the shared one.
- **Fix:** They keep the latest move of each way to a member.
- **Test:** `a_member_s_moves_reach_an_old_file_but_not_one_with_its_own_way_to_that_member` in
  crates/node/src/roster/amendments.rs.
- **Cost:** One optional field in the amendments, which 0.4.0 passes over.
