# An ended incarnation was not told, and an old disk was not fenced, until a new pair had a mark

- **Found by:** the independent test of the core (cases core/620 and core/621).
- **How it showed:** a store came back after a peer had met a successor that gave no mark. It served on, and blamed that peer. And a peer with a new incarnation
  fenced a rolled-back disk only at the first greeting, so a second snapshot that was also too old served.
- **Cause:** two rules chose the mark in a hello. One showed the predecessor even to the predecessor. The other showed an ended pair's mark only until a greeting had made a live pair.
- **Fix:** one rule. Until the live pair has a mark, a hello shows the newest that an ended one has. After a hello from an ended incarnation it names the latest
  instead, and such a hello makes no link with that latest one.
- **Test:** `that_earlier_incarnation_is_told_of_the_new_one_if_it_returns` in crates/kernel/tests/clones.rs, and
  `a_peer_with_a_new_incarnation_fences_every_old_disk_that_lacks_what_it_saw` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** the ended incarnation is told at its second handshake.
