# A directory from before its first start began an incarnation unasked
- **Found by:** the independent test of the operator's tools (case operator/500).
- **How it showed:** A lost directory was put back from a copy made after `init`. The kernel began afresh, `check` said OK, and an ID was paid twice.
- **Cause:** `init` leaves word that an empty store is expected, and the copy had it too. On that machine nothing tells this from a first start, and no peer's
  knowledge was weighed.
- **Fix:** A store that began as the kernel's first is fenced by a peer that shows a mark of an earlier incarnation, made with the kernel's key. That peer has by then
  taken it for a successor, so the way on is `incarnation new`, on a backup or an empty store. Until it meets such a peer, this is lone-disk-rolled-back.md.
  The peer shows that mark until the new incarnation has given one, since a greeting may be lost (case core/541).
- **Test:** `a_peers_earlier_incarnation_is_shown_until_the_new_one_has_given_a_mark` and
  `one_that_goes_back_to_before_its_first_start_is_fenced_by_a_peer_that_proves_it` in crates/kernel/tests/clones.rs.
- **Cost:** Until then, the earlier incarnation is refused by that peer without being told of its successor.
