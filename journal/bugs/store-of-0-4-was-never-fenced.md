# A store that ran 0.4.0 again was never fenced once a copy of it had run this release
- **Found by:** the independent test of the operator's tools (case operator/512), in the fix in rolled-back-memory-not-fenced.md. No release had it.
- **How it showed:** An upgrade was also a move, and the old machine started again. It took its peer for a liar, served its clients for good, and spent the same money again.
- **Cause:** A mark's proof held its nonce and was signed for one peer, so 0.4.0 could not check it. A false mark changes nothing.
- **Fix:** The proof is again as 0.4.0 makes it. The nonce is the low 20 bits of the position, and the branch is masked for the peer. To 0.4.0 that is a true mark
  of a branch that it lacks. A mark whose branch is ours under another peer's mask counts as false, as it did.
- **Test:** `a_mark_has_the_proof_that_release_0_4_0_expects` and `a_mark_that_was_made_for_another_peer_fences_no_one` in crates/kernel/tests/clones.rs.
- **Cost:** A rollback with memory goes unseen by a peer one time in 2^20, not 2^32. A mark counts up to 2^44 records, and is three bytes longer.
