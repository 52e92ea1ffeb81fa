# Fulfilling a promise that many calls had returned stopped every vat
- **Found by:** the independent stress test (case stress/01; row 3.5).
- **How it showed:** with 40,000 followers and 5,000 references, a peer's call to another vat waited over 30 s.
- **Cause:** each follower stored and held its own copy, and no step may pass those consequences.
- **Fix:** followers borrow any long value, on any disk. An answer of over 16 KiB borrows its body once the outbox holds 64 MiB. An answer's references are still listed once for each of a peer's calls.
- **Test:** `followers_share_one_copy_of_a_large_value` and `answers_that_join_a_crowded_outbox_share_their_value` in lab/sim/tests/scenarios/large_steps.rs, which failed without the fix.
- **Cost:** A follower keeps its leader's row. One test in small_disks.rs, `copies_for_a_peer_that_is_away_leave_room_to_drain_them_however_often_the_kernel_restarts`, counted the store's reserve as used, and so failed a kernel that had
  room to fill that again. That test alone now leaves the reserve out, with the same limit.
